"""P66, P156: after `unpublish` has exited 0, the collection stays unpublished.

A backup is restored with all replicas surviving. The owner runs `unpublish` after the restore, before the agent is back.
Trigger: the collection was first published after the backup, or was unpublished and published again.
With --control, the backup follows those commands.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup

NAMES = ("later", "republished")


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def publish_collection(name: str) -> None:
            federation.run_command("publish", federation.write_files(name, {"a": b"secret"}), "--name", name, site="site01")

        publish_collection("republished")
        backup_path = export_backup(federation, "before")
        federation.run_command("unpublish", "republished", site="site01")
        for name in NAMES:
            publish_collection(name)
        if IS_CONTROL:
            backup_path = export_backup(federation, "after")
        federation.inject_fault("kill", "site01-agent")
        restore_backup(federation, backup_path)
        for name in NAMES:
            federation.run_command("unpublish", name, site="site01")
        federation.inject_fault("start", "site01-agent")
        time.sleep(10)
        served = [name for name in NAMES if federation.run_command("cat", f"{name}:a", site="site01", check=False).stdout == b"secret"]
        check_promise(not served, f"unpublish exited 0 after the restore, and these collections are published again: {served}")


run_reproduction(run_scenario)
