"""B27: after `transfer`, the former owner cannot read the collection.

Trigger: every replica is lost, and a backup from before the transfer is restored. With --control, the replicas survive.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": b"secret"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("transfer", "survey", "researcher@site02", site="site01")
        restore_backup(federation, backup_path, deletes_replicas=not IS_CONTROL)
        result = federation.run_command("cat", "survey:a", "--source", "durable", site="site01", check=False)
        check_promise(result.stdout != b"secret", "the former owner reads the collection")


run_reproduction(run_scenario)
