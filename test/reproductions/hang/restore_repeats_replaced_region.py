"""P137, P141: after a restore, `protect` saves the collection in the region that its owner last confirmed.

The owner saves a collection in north by mistake, releases the copies, and after their deletion runs `publish --region south`.
Trigger: a current backup is then restored, with every replica surviving. With --control, there is no restore.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['south'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(6, 'round_trip_ms = 4\nretention_period = "2s"', get_site_settings) as federation:
        root = federation.write_files("survey", {"a": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", "--region", "north", site="site01")
        federation.run_command("unprotect", "survey:", site="site01")
        publish_south = ("publish", root, "--name", "survey", "--region", "south")
        assert wait_until(lambda: federation.run_command(*publish_south, site="site01", check=False).returncode == 0, 60, 2)
        federation.run_command("protect", "survey:", site="site01")

        if not IS_CONTROL:
            restore_backup(federation, export_backup(federation, "current"))
            restore_id = federation.run_json("status", site="site01", role="admin")["restore"]["id"]
            for site in federation.sites:
                federation.run_command("stripe", "approve-release", restore_id, site=site, role="admin")

        federation.write_files("survey", {"b": os.urandom(100_000)})
        for arguments in (("protect", "survey:"), publish_south, ("protect", "survey:", "--region", "south")):
            print(arguments[0], arguments[-1], "exits", federation.run_command(*arguments, "--timeout", "15s", site="site01", check=False).returncode)
        result = federation.run_command("protect", "survey:", site="site01", check=False)
        check_promise(result.returncode == 0, f"after the restore, every protect exits {result.returncode}: {result.stderr[-400:]!r}")


run_reproduction(run_scenario)
