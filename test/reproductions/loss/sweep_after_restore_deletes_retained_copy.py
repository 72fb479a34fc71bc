"""G3, P4, P137: the copies of a restored backup stay readable unless their owner releases them afterwards.

Trigger: in the backup, an old version is in its retention period, after the deletion of its snapshot and its tag.
`protect PROJECT: --retain-until` then saves it again. With --control, the backup follows that command.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup

RETENTION_SECONDS = 20


def run_scenario() -> None:
    with start_federation(site_count=5, settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        def run_as_owner(*arguments: object) -> None:
            federation.run_command(*arguments, site="site01")

        content = os.urandom(300_000)
        run_as_owner("publish", federation.write_files("survey", {"a": content}), "--name", "survey")
        run_as_owner("protect", "survey:")
        run_as_owner("project", "create", "study")
        run_as_owner("project", "add", "study", "survey:")
        run_as_owner("project", "tag", "study", "first")
        federation.write_files("survey", {"a": os.urandom(300_000)})
        run_as_owner("protect", "survey:")
        run_as_owner("snapshot", "prune", "survey", "--keep-last", 1)
        if not wait_until(lambda: federation.run_command("cat", "survey:a", "--snapshot", 1, site="site01", check=False).returncode == 3, 4 * RETENTION_SECONDS):
            raise RuntimeError("the pruned snapshot has not been deleted")
        run_as_owner("project", "tag", "study", "first", "--delete")
        if not wait_until(lambda: "delete_after" in federation.run_json("stat", "study:survey/a", site="site01"), 180):
            raise RuntimeError("the deleted tag still holds its copy after 180 s")
        backup_path = export_backup(federation, "before")
        run_as_owner("protect", "study:", "--retain-until", "2200-01-01")
        if IS_CONTROL:
            backup_path = export_backup(federation, "after")

        restore_backup(federation, backup_path, "--source-only")
        wait_until(lambda: federation.run_command("cat", "study:survey/a", site="site01", check=False).returncode, 2 * RETENTION_SECONDS)
        result = federation.run_command("cat", "study:survey/a", "--timeout", "20s", site="site01", check=False)
        check_promise(result.stdout == content, f"cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
