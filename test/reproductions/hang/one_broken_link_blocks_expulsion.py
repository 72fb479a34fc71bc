"""P117, P118: an approved expulsion takes effect within about 15 s unless a stripe, majority or key depends on the site.

Trigger: the link between the leaders of access and durability is cut. Neither is the expelled site.
With --control, no link is cut. With --leave, the site leaves instead.
"""
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

IS_LEAVE = "--leave" in sys.argv
MAX_RESTART_COUNT = 4


def run_scenario() -> None:
    with start_federation() as federation:
        for _ in range(MAX_RESTART_COUNT):
            time.sleep(12)  # The leaders are rebalanced after a start.
            leaders = [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"][:2]]
            if leaders[0] != leaders[1]:
                break
            federation.inject_fault("kill", f"{leaders[0]}-core")
            time.sleep(3)
            federation.inject_fault("start", f"{leaders[0]}-core")
        else:
            raise RuntimeError(f"{leaders[0]} leads both access and durability")
        target_site, *approvers = sorted(set(federation.sites) - set(leaders))[:4]
        root = federation.write_files("data", {"a": b"secret"})
        for arguments in (("publish", root, "--name", "data"), ("project", "create", "study"), ("project", "add", "study", "data:"),
                          ("grant", "study", f"researcher@{target_site}")):
            federation.run_command(*arguments, site=approvers[0])
        if not IS_CONTROL:
            federation.inject_fault("partition", leaders[0], "--from", leaders[1])
        if IS_LEAVE:
            result = federation.run_command("site", "leave", target_site, site=target_site, role="admin", check=False)
            check_promise(result.returncode == 0, f"site leave of a site without fragments exited {result.returncode}: {result.stderr[-250:]!r}")
            return
        for site in approvers:
            federation.run_command("site", "expel", target_site, site=site, role="admin")

        def is_refused() -> bool:
            return federation.run_command("cat", "study:data/a", "--timeout", "10s", site=target_site, check=False).stdout != b"secret"

        was_refused = wait_until(is_refused, 60, 2)
        status = federation.run_json("status", site=approvers[0], role="admin")
        check_promise(
            was_refused,
            f"60 s after the last site expel, a user of {target_site} still reads; voters are {status['voters']}, "
            f"key_holders are {status['key_holders']}, and warnings are {[warning['message'][:150] for warning in status['warnings']]}")


run_reproduction(run_scenario)
