"""P137, P119, P15: after `core restore`, maintenance windows are as the surviving nodes know them.

site04 ends its window after the backup, and site05 then books one.
Trigger: the backup is restored. With --control, a backup from after those commands is.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=7) as federation:
        federation.run_command("site", "away", "site04", "--for", "30d", site="site04", role="admin")
        backup_path = export_backup(federation, "earlier")
        federation.run_command("site", "resume", "site04", site="site04", role="admin")
        federation.run_command("site", "away", "site05", "--for", "30d", site="site05", role="admin")
        if IS_CONTROL:
            backup_path = export_backup(federation, "later")
        time.sleep(3)
        restore_backup(federation, backup_path)
        time.sleep(5)

        states = {site["name"]: site["state"] for site in federation.list_rows("site", "list", site="site01", role="admin")}
        check_promise(
            (states["site04"], states["site05"]) == ("up", "away"),
            f"site04, which has resumed, is {states['site04']}; site05, which has booked a window, is {states['site05']}")


run_reproduction(run_scenario)
