"""P117, P118: an approved expulsion takes effect within about 15 s unless a stripe, majority or key depends on the site.

A voter of six running sites is expelled. Trigger: a seventh site has been admitted, and has not started its nodes yet.
With --control its request is not approved. With --leave, the voter leaves instead.
"""
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

IS_LEAVE = "--leave" in sys.argv
TARGET_SITE = "site06"
EXPULSION_TIMEOUT_SECONDS = 75


def run_scenario() -> None:
    with start_federation(site_count=6) as federation:
        root = federation.write_files("data", {"a": b"secret"})
        for arguments in (("publish", root, "--name", "data"), ("project", "create", "study"), ("project", "add", "study", "data:"),
                          ("grant", "study", f"researcher@{TARGET_SITE}")):
            federation.run_command(*arguments, site="site01")
        machine = federation.work_directory / "site07"
        machine.mkdir()
        (machine / "token").write_bytes(federation.run_command("site", "invite", "site07", site="site01", role="admin").stdout)
        request = federation.run_json(
            "site", "join", "--token-file", machine / "token", "--profile", machine / "admin", "--config-dir", machine,
            "--host", federation.sites["site01"]["host"], "--base-port", 7700, "--region", "valley", "--pledge", "1GB", "--allow-shared-device",
            *(f"--{kind}={machine}/{kind}{number}" for kind in ("disk", "metadata-disk") for number in (1, 2)))
        if not IS_CONTROL:
            assert federation.run_json("site", "approve", request["request_id"], site="site02", role="admin")["admitted"]
        if IS_LEAVE:
            result = federation.run_command("site", "leave", TARGET_SITE, site=TARGET_SITE, role="admin", check=False)
            check_promise(result.returncode == 0, f"site leave of a site without fragments exited {result.returncode}: {result.stderr[-250:]!r}")
            return
        for site in ("site01", "site02", "site03"):
            federation.run_command("site", "expel", TARGET_SITE, site=site, role="admin")

        def is_refused() -> bool:
            return federation.run_command("cat", "study:data/a", "--timeout", "10s", site=TARGET_SITE, check=False).stdout != b"secret"

        was_refused = wait_until(is_refused, EXPULSION_TIMEOUT_SECONDS, 2)
        status = federation.run_json("status", site="site01", role="admin")
        check_promise(
            was_refused,
            f"{EXPULSION_TIMEOUT_SECONDS} s after the last site expel, a user of {TARGET_SITE} still reads; voters are {status['voters']}, "
            f"key_holders are {status['key_holders']}, and warnings are {[warning['message'][:150] for warning in status['warnings']]}")


run_reproduction(run_scenario)
