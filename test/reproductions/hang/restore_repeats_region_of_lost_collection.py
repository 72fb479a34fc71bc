"""P137, P141: after a restore, `protect` saves the collection in the region that its owner last confirmed.

After the backup, the owner saves a collection in north by mistake, releases the copies, and unpublishes it. After
the restore, `publish --region south` exits 0.
Trigger: no replica survives. With --control, the replicas survive.
With --older-rule, the backup has the rule north without stripes, and `publish --region south` precedes the restore.
"""
import os
import sys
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
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", "--region", "north", site="site01")
        federation.run_command("unprotect", "survey:", site="site01")
        assert wait_until(lambda: not list(federation.sim_directory.glob("sites/*/*/fragments/*/*")), 60)
        if "--older-rule" in sys.argv:
            time.sleep(4)
            backup_path = export_backup(federation, "north")
            federation.run_command(*publish_south, site="site01")
        else:
            federation.run_command("unpublish", "survey", site="site01")
        time.sleep(2)
        restore_backup(federation, backup_path, deletes_replicas=not IS_CONTROL)
        restore_id = federation.run_json("status", site="site01", role="admin")["restore"]["id"]
        for site in federation.sites:
            federation.run_command("stripe", "approve-release", restore_id, site=site, role="admin")

        for arguments in (publish_south, ("protect", "survey:"), publish_south, ("protect", "survey:", "--region", "south")):
            result = federation.run_command(*arguments, "--timeout", "15s", site="site01", check=False)
            print(arguments[0], arguments[-1], "exits", result.returncode, result.stderr[-200:])
        result = federation.run_command("protect", "survey:", site="site01", check=False)
        check_promise(result.returncode == 0, f"after the restore, every protect exits {result.returncode}: {result.stderr[-400:]!r}")


run_reproduction(run_scenario)
