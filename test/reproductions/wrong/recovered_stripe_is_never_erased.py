"""P34, P37: `compact` exits 0 only once no reachable store has a fragment of a source.

Trigger: the restored backup precedes a compaction, so the restore recovers its target from a manifest copy.
With --control, the backup follows the compaction.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "2s"') as federation:
        def list_fragments() -> list[str]:
            return [path.name for path in federation.sim_directory.glob("sites/*/*/fragments/*/*")]

        root = federation.write_files("survey", {"kept": os.urandom(300_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.write_files("survey", {"released": os.urandom(300_000)})
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("compact", "survey", site="site01")
        if IS_CONTROL:
            backup_path = export_backup(federation, "after")
        (stripe_id,) = set(list_fragments())
        restore_backup(federation, backup_path, "--source-only", deletes_replicas=True)
        print("after the restore:", federation.run_json("status", site="site01", role="admin")["stripes"])

        federation.run_command("unprotect", "survey:released", site="site01")
        if not wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:released", site="site01"), 60):
            raise RuntimeError("the released copy is still listed after 60 s")
        result = federation.run_command("compact", "survey", "--timeout", "20s", site="site01", check=False)
        print(f"compact: exit code {result.returncode}: {(result.stdout + result.stderr).decode()}")
        wait_until(lambda: stripe_id not in list_fragments(), 20)
        print(federation.run_command("status", site="site01", role="admin").stdout.decode())
        fragment_count = list_fragments().count(stripe_id)
        check_promise(fragment_count == 0, f"compact exited {result.returncode}, and 20 s later {fragment_count} fragments of "
                      f"stripe {stripe_id}, which holds the released file, are on the disks")


run_reproduction(run_scenario)
