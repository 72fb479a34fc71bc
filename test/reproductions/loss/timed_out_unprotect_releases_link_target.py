"""P23, P32, G3: an `unprotect` that timed out releases no copy that a later `protect` has saved as a link's target.

The link between the owner's site and the leader of `durability` stalls, and `unprotect COLLECTION:a` exits with code 4. The
site's core crashes. Through another core, `protect COLLECTION:view` saves that file as the target of view/link.
When the link recovers, the copy must stay.

With --control the link does not stall, so that the protect cancels a release that was applied at once.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

RETENTION_SECONDS = 15
MAX_ATTEMPT_COUNT = 1 if IS_CONTROL else 4


def run_scenario() -> None:
    with start_federation(site_count=8, settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]
        content = os.urandom(100_000)
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][1]["leader"]
            site, name = site_order[(site_order.index(leader) + 1) % len(site_order)], f"survey{attempt_index}"
            root = federation.write_files(name, {"a": content})
            (root / "view").mkdir()
            (root / "view/link").symlink_to("../a")
            federation.run_command("publish", root, "--name", name, site=site)
            target = f"{name}:view"
            federation.run_command("protect", target, site=site)
            time.sleep(3)

            if not IS_CONTROL:
                federation.inject_fault("partition", site, "--from", leader)
            release = federation.run_command("unprotect", f"{name}:a", "--timeout", "1s", site=site, check=False)
            assert release.returncode in (0, 4), release.stderr
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("protect", target, site=site)
            federation.inject_fault("heal")
            time.sleep(2)
            federation.inject_fault("start", f"{site}-core")
            if federation.run_json("status", site=leader, role="admin")["pending_deletions"]["file_count"]:
                break

        time.sleep(RETENTION_SECONDS + 10)
        result = federation.run_command("cat", f"{name}:a", "--source", "durable", site=site, check=False)
        check_promise(
            result.stdout == content,
            f"unprotect exited with code {release.returncode}, and then `protect {target}` with code 0, "
            f"but cat exited with code {result.returncode} in attempt {attempt_index + 1}: {result.stderr!r}",
        )


run_reproduction(run_scenario)
