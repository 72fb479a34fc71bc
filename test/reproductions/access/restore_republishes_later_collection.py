"""P66, P83, runbook step 4: a restore takes the last 1,024 transfers and unpublications from any core or gateway.

After the backup, one collection is unpublished and another transferred, while their agent is stopped. Every replica is lost.
Trigger: both were first published after the backup. With --control, before it. With --running, the agent is not stopped.
"""
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup

NAMES = ("retracted", "transferred")


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        backup_path = export_backup(federation, "before")
        for name in NAMES:
            federation.run_command("publish", federation.write_files(name, {"a": b"secret"}), "--name", name, site="site01")
        if IS_CONTROL:
            backup_path = export_backup(federation, "after")
        if "--running" not in sys.argv:
            federation.inject_fault("kill", "site01-agent")
        federation.run_command("unpublish", "retracted", site="site01")
        federation.run_command("transfer", "transferred", "researcher@site02", site="site01")
        time.sleep(3)
        restore_backup(federation, backup_path, deletes_replicas=True)
        if "--running" not in sys.argv:
            federation.inject_fault("start", "site01-agent")
        time.sleep(10)
        readable = [name for name in NAMES if federation.run_command("cat", f"{name}:a", site="site01", check=False).stdout == b"secret"]
        check_promise(not readable, f"the former owner reads {readable}")


run_reproduction(run_scenario)
