"""P139, G3: after a restore, no later fragment is deleted without `stripe approve-release`, so a later backup loses nothing.

The earlier backup has version 1 of a file, which then expires. Version 2 is saved, then version 1 again, and a compaction
merges both stripes. Trigger: the versions share blocks, so that the earlier backup uses a part of the record of version 2.
With --control, they share none.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup

HALF_SIZE = 4 << 20


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "10s"') as federation:
        def list_stripe_ids() -> list[int]:
            return [row["id"] for row in federation.list_rows("stripe", "list", site="site01", role="admin")]

        def protect_version(content: bytes) -> int:
            federation.write_files("survey", {"table": content, "scratch": os.urandom(300_000)})
            return int(federation.run_json("protect", "survey:", site="site01")["snapshot_id"])

        first = os.urandom(2 * HALF_SIZE)
        second = (os.urandom(HALF_SIZE) if IS_CONTROL else first[:HALF_SIZE]) + os.urandom(HALF_SIZE)
        root = federation.write_files("survey", {"table": first})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        earlier_path = export_backup(federation, "earlier")
        federation.run_command("unprotect", "survey:table", site="site01")
        assert wait_until(lambda: not list_stripe_ids(), 60)
        snapshot_id = protect_version(second)
        protect_version(first)
        # The garbage of scratch makes one compaction take both stripes.
        federation.run_command("unprotect", "survey:scratch", site="site01")
        federation.inject_fault("kill", "site01-agent")
        assert wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:scratch", site="site01"), 60)
        federation.inject_fault("start", "site01-agent")
        federation.run_command("compact", "survey", site="site01")
        [target_id] = list_stripe_ids()
        later_path = export_backup(federation, "later")
        shutil.rmtree(root)

        restore_backup(federation, earlier_path, "--source-only")
        # The agent compacts by itself.
        is_deleted = wait_until(lambda: not list(federation.sim_directory.glob(f"sites/*/*/fragments/*/{target_id}")), 45)
        print(f"stripe {target_id} is deleted: {is_deleted}; stripes: {list_stripe_ids()}")
        restore_backup(federation, later_path, "--source-only")
        result = federation.run_command("cat", "survey:table", "--snapshot", snapshot_id, "--timeout", "15s", site="site01", check=False)
        check_promise(result.stdout == second, f"cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
