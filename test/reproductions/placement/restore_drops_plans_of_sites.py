"""An absence, an unfinished leave and a declared loss last until `site resume`, also after a restore.

Trigger: the backup precedes them, and is restored at the site that is away. With --control, nothing is restored.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=9, get_site_settings=lambda number: "disk_count = 2") as federation:
        def get_states() -> dict[str, str]:
            return {site["name"]: site["state"] for site in federation.run_json("status", site="site01", role="admin")["sites"]}

        backup_path = export_backup(federation, "before")
        federation.run_command("site", "away", "site02", "--for", "1h", site="site02", role="admin")
        federation.inject_fault("kill", "site09")
        wait_until(lambda: get_states()["site09"] == "unreachable", 60)
        federation.run_command("site", "declare-lost", "site09", site="site01", role="admin")
        federation.inject_fault("start", "site09")
        # The fragments of a restore that is not released keep the leave unfinished.
        restore_backup(federation, export_backup(federation, "unreleased"))
        federation.run_command("site", "leave", "site08", "--timeout", "5s", site="site08", role="admin", check=False)
        expected = {"site02": "away", "site08": "draining", "site09": "lost"}
        if get_states()["site08"] != "draining":
            raise RuntimeError(f"the states are {get_states()} before the restore")
        if not IS_CONTROL:
            restore_backup(federation, backup_path)
        check_promise(wait_until(lambda: expected.items() <= get_states().items(), 15), f"the states are {get_states()}")


run_reproduction(run_scenario)
