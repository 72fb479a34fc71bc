"""P137, P141: if `publish --region south` exits 0 after a restore, `protect` saves the collection there.

After the backup, a collection in valley is saved in north, released, and unpublished. South is inside valley too.
No replica survives. Trigger: north is a rule of the root. With --control, that protect names no region.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['south'] * (number >= 2)}"


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nretention_period = "2s"', get_site_settings) as federation:
        backup_path = export_backup(federation, "before")
        root = federation.write_files("survey", {"a": os.urandom(100_000)})
        publish_south = ("publish", root, "--name", "survey", "--region", "south")
        federation.run_command("publish", root, "--name", "survey", "--region", "valley", site="site01")
        federation.run_command("protect", "survey:", *([] if IS_CONTROL else ["--region", "north"]), site="site01")
        federation.run_command("unprotect", "survey:", site="site01")
        assert wait_until(lambda: not list(federation.sim_directory.glob("sites/*/*/fragments/*/*")), 60)
        federation.run_command("unpublish", "survey", site="site01")
        time.sleep(2)
        restore_backup(federation, backup_path, deletes_replicas=True)
        restore_id = federation.run_json("status", site="site01", role="admin")["restore"]["id"]
        for site in federation.sites:
            federation.run_command("stripe", "approve-release", restore_id, site=site, role="admin")

        publish = federation.run_command(*publish_south, site="site01", check=False)
        result = federation.run_command("protect", "survey:", site="site01", check=False)
        check_promise(result.returncode == 0, f"publish exits {publish.returncode}, and protect {result.returncode}: {result.stderr[-400:]!r}")


run_reproduction(run_scenario)
