"""P31, G1, G3: a `snapshot prune` that timed out prunes no snapshot that is committed after it has exited.

The link between the owner's site and the leader of `durability` stalls, and `snapshot prune --keep-last 1` exits with code 4.
The collection has one snapshot, so the command selects nothing. The site's core crashes, and the owner commits two more
snapshots through another core. When the link recovers, they must stay. With --control the link does not stall.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

RETENTION_SECONDS = 10
MAX_ATTEMPT_COUNT = 1 if IS_CONTROL else 3


def run_scenario() -> None:
    with start_federation(site_count=8, settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][1]["leader"]
            site, name = site_order[(site_order.index(leader) + 1) % len(site_order)], f"survey{attempt_index}"
            # The leader's site receives no fragment, so that no upload waits for the stalled link.
            federation.run_command("site", "set", leader, "--pledge", "1KiB", site=leader, role="admin")
            versions = [os.urandom(100_000) for _ in range(3)]
            federation.run_command("publish", federation.write_files(name, {"a": versions[0]}), "--name", name, site=site)
            federation.run_command("protect", f"{name}:", site=site)
            time.sleep(3)

            if not IS_CONTROL:
                federation.inject_fault("partition", site, "--from", leader)
            prune = federation.run_command("snapshot", "prune", name, "--keep-last", 1, "--timeout", "2s", site=site, check=False)
            assert prune.returncode in (0, 4), prune.stderr
            federation.inject_fault("kill", f"{site}-core")
            for content in versions[1:]:
                federation.write_files(name, {"a": content})
                federation.run_command("protect", f"{name}:", site=site)
            federation.inject_fault("heal")
            time.sleep(2)
            federation.inject_fault("start", f"{site}-core")
            if any(row.get("delete_after") for row in federation.list_rows("snapshot", "list", name, site=site)):
                break

        time.sleep(RETENTION_SECONDS + 10)
        result = federation.run_command("cat", f"{name}:a", "--snapshot", 2, site=site, check=False)
        check_promise(
            result.stdout == versions[1],
            f"prune exited with code {prune.returncode} before snapshots 2 and 3 were committed, "
            f"but `cat --snapshot 2` exited with code {result.returncode} in attempt {attempt_index + 1}: {result.stderr!r}",
        )


run_reproduction(run_scenario)
