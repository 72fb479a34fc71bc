"""A disk that is being removed takes no fragment, also after the restore of a backup that has its removal.

Trigger: a backup from before `disk remove` was restored first, without a replica. With --control, it was not.
"""
import os
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup

SITE = "site03"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def list_disks() -> list[Any]:
            return federation.list_rows("disk", "list", site=SITE, role="admin")

        federation.run_command("publish", federation.write_files("data", {"a": os.urandom(3 << 20)}), "--name", "data", site="site01")
        federation.run_command("protect", "data:", site="site01")
        earlier_path = export_backup(federation, "earlier")
        disk = max(list_disks(), key=lambda row: int(row["used_bytes"]))
        federation.inject_fault("kill", f"{SITE}-store")
        assert federation.run_command("disk", "remove", disk["id"], "--timeout", "3s", site=SITE, role="admin", check=False).returncode
        later_path = export_backup(federation, "later")
        federation.inject_fault("start", f"{SITE}-store")
        if not IS_CONTROL:
            restore_backup(federation, earlier_path, deletes_replicas=True)
        restore_backup(federation, later_path)
        states = [row["state"] for row in list_disks() if row["id"] == disk["id"]]
        check_promise(set(states) <= {"evacuating", "removed"}, f"nobody has cancelled the removal, and the disk's state is {states}")


run_reproduction(run_scenario)
