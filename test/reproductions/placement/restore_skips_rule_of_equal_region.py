"""B30, P45, P46: a restore with every replica keeps the region that `protect --region` confirmed.

All five sites of the backup are in valley and in north. The owner then narrows a path to north.
The backup is restored (not with --no-restore), and site06 joins only valley. site05 lowers its pledge, which moves its groups.
Trigger: the first protect named its region, with --region valley. With --control, it used that region by default.
With --publish, the owner narrows the collection with `publish --region`.
"""
import os
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(5, get_site_settings=lambda _: 'disk_count = 4\nregions = ["valley", "north"]') as federation:
        def add_site(name: str) -> None:
            federation.run_command("sim", "add-site", "--dir", federation.sim_directory, name, "--region=valley")

        root = federation.write_files("survey", {"patients/a": os.urandom(200_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", *(() if IS_CONTROL else ("--region", "valley")), site="site01")
        backup_path = export_backup(federation, "before")
        if "--publish" in sys.argv:
            federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        else:
            federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        print(federation.run_command("stripe", "list", site="site01", role="admin").stdout.decode())
        time.sleep(2)

        if "--no-restore" not in sys.argv:
            restore_backup(federation, backup_path)
        add_site("site06")
        federation.run_command("site", "set", "site05", "--pledge", 0, "--timeout", "15s", site="site05", role="admin", check=False)

        def list_outside_fragments() -> list[str]:
            return [path.name for path in federation.get_site_directory("site06").glob("*/fragments/*/*")]

        wait_until(list_outside_fragments, 25)
        check_promise(not list_outside_fragments(), f"site06, outside north, has fragments {list_outside_fragments()}")


run_reproduction(run_scenario)
