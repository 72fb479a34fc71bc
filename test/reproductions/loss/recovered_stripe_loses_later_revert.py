"""P139, G3: after a restore, no later fragment is deleted without `stripe approve-release`, so a later backup loses nothing.

The earlier backup has a stripe with garbage. The later one has a compaction's target with a file that was saved in between.
Trigger: that file has the content of the garbage. With --control, it has other content.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "20s"') as federation:
        def list_stripe_ids() -> list[int]:
            return [row["id"] for row in federation.list_rows("stripe", "list", site="site01", role="admin")]

        content = os.urandom(300_000)
        root = federation.write_files("survey", {"kept": os.urandom(300_000), "draft": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("unprotect", "survey:draft", site="site01")
        federation.inject_fault("kill", "site01-agent")  # A short retention period also shortens the 3 days before a compaction.
        assert wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:draft", site="site01"), 60)
        earlier_path = export_backup(federation, "earlier")
        (root / "draft").unlink()
        content = os.urandom(300_000) if IS_CONTROL else content
        federation.write_files("survey", {"final": content})
        federation.inject_fault("start", "site01-agent")
        snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]
        federation.run_command("compact", "survey", site="site01")
        [target_id] = list_stripe_ids()
        later_path = export_backup(federation, "later")
        shutil.rmtree(root)

        restore_backup(federation, earlier_path, "--source-only")
        # The agent compacts by itself.
        is_deleted = wait_until(lambda: not list(federation.sim_directory.glob(f"sites/*/*/fragments/*/{target_id}")), 45)
        print(f"stripe {target_id} is deleted: {is_deleted}; stripes: {list_stripe_ids()}")
        restore_backup(federation, later_path, "--source-only")
        result = federation.run_command("cat", "survey:final", "--snapshot", snapshot_id, "--timeout", "15s", site="site01", check=False)
        check_promise(result.stdout == content, f"cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
