"""P83, runbook step 4: a restore takes the last 1,024 transfers from any core or gateway.

A collection is published between two backups. It is transferred, every replica is lost, and the newer backup is restored.
Trigger: the older backup is restored before the transfer, so the agent registers the collection under another ID.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        older_path = export_backup(federation, "older")
        federation.run_command("publish", federation.write_files("survey", {"a": b"secret"}), "--name", "survey", site="site01")
        newer_path = export_backup(federation, "newer")
        if not IS_CONTROL:
            restore_backup(federation, older_path, deletes_replicas=True)
        assert wait_until(lambda: federation.run_command("cat", "survey:a", site="site01", check=False).returncode == 0, 60, 1)
        federation.run_command("transfer", "survey", "researcher@site02", site="site01")
        restore_backup(federation, newer_path, deletes_replicas=True)
        listing = federation.run_command("ls", "survey:", site="site01", check=False)
        check_promise(listing.returncode == 3, f"ls by the former owner exits {listing.returncode}")


run_reproduction(run_scenario)
