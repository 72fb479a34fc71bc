"""P137, P141: after the runbook's restore, the owner protects again what followed the backup.

After the backup, a path is saved in north, and site06 joins only north. Step 4 repeats that admission (as site07).
Trigger: it precedes the `protect` of step 7, as in the runbook. With --control, it follows that protect.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(5, get_site_settings=get_site_settings) as federation:
        def add_site(name: str) -> None:
            federation.run_command("sim", "add-site", "--dir", federation.sim_directory, name, "--region=north")

        root = federation.write_files("survey", {"a": os.urandom(1000), "patients/a": os.urandom(1000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        add_site("site06")
        federation.write_files("survey", {"patients/b": os.urandom(1000)})
        federation.run_command("protect", "survey:", site="site01")
        federation.inject_fault("kill", "site06-core")
        restore_backup(federation, backup_path, "--source-only")
        federation.inject_fault("destroy", "site06")
        if IS_CONTROL:
            federation.run_command("protect", "survey:", site="site01")
        add_site("site07")
        time.sleep(3)
        federation.write_files("survey", {"patients/c": os.urandom(1000)})
        results = [federation.run_command("protect", "survey:", "--timeout", "20s", site="site01", check=False) for _ in range(2)]
        check_promise(results[1].returncode == 0, f"protect exits {[result.returncode for result in results]}: {results[1].stderr[-400:]!r}")


run_reproduction(run_scenario)
