"""P83, P89, P4, G3: once its sender has lost the right to release copies, an `unprotect` that timed out releases none.

The link between the owner's site and the leader of `durability` stalls, and `unprotect` gives up with exit code 4. Through another
core, `transfer` exits with code 0, and the new owner sees a copy without `delete_after`. When the link recovers, the former owner's
abandoned proposal must not release the new owner's copy.

With --disable, an administrator runs `user disable` instead of the transfer, and finds no pending deletion.
With --control the link does not stall, and `unprotect` runs after the transfer.
"""
import os
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

RETENTION_SECONDS = 10
MAX_ATTEMPT_COUNT = 3
DISABLES_USER = "--disable" in sys.argv


def run_scenario() -> None:
    with start_federation(settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]

        def count_pending_deletions() -> int:
            return int(federation.run_json("status", site=leader, role="admin")["pending_deletions"]["file_count"])

        content = os.urandom(100_000)
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][1]["leader"]
            site, new_site = (site_order[(site_order.index(leader) + offset) % len(site_order)] for offset in (1, 3))
            name = f"survey{attempt_index}"
            federation.run_command("publish", federation.write_files(name, {"a": content}), "--name", name, site=site)
            federation.run_command("protect", f"{name}:", site=site)
            time.sleep(3)

            if not IS_CONTROL:
                federation.inject_fault("partition", site, "--from", leader)
                if federation.run_command("unprotect", f"{name}:", "--timeout", "2s", site=site, check=False).returncode != 4:
                    raise RuntimeError("unprotect did not time out")
            federation.inject_fault("kill", f"{site}-core")
            if DISABLES_USER:
                federation.run_command("user", "disable", "researcher", site=site, role="admin")
            else:
                federation.run_command("transfer", name, f"researcher@{new_site}", site=site)
            if IS_CONTROL:
                federation.run_command("unprotect", f"{name}:", site=site, check=False)
            if count_pending_deletions():
                raise RuntimeError("the copy was released before the link recovered")
            federation.inject_fault("heal")
            time.sleep(2)
            is_released = count_pending_deletions() > 0
            federation.inject_fault("start", f"{site}-core")
            if DISABLES_USER:
                federation.run_command("user", "enable", "researcher", "--keep-credentials", site=site, role="admin")
            if is_released:
                break

        time.sleep(RETENTION_SECONDS + 10)
        result = federation.run_command("cat", f"{name}:a", "--source", "durable", site=site if DISABLES_USER else new_site, check=False)
        check_promise(
            result.stdout == content,
            f"no deletion was pending when the sender's access had ended, but cat exited with code {result.returncode} "
            f"in attempt {attempt_index + 1}: {result.stderr!r}",
        )


run_reproduction(run_scenario)
