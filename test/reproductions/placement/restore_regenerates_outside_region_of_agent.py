"""B30, P45, P46: after a restore, repair writes no data outside the region that `publish --region` has confirmed.

The narrowing follows the backup, and deletes its stripe. Trigger: no replica survives, so the region comes from the
agent, as the runbook says. With --control, the replicas survive.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup

OUTSIDE_SITES = ["site05", "site06", "site07"]


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(7, 'round_trip_ms = 4\nretention_period = "3s"', get_site_settings) as federation:
        root = federation.write_files("survey", {"patients": os.urandom(200_000), "scratch": os.urandom(100)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        [stripe] = federation.list_rows("stripe", "list", site="site01", role="admin")

        def list_outside_sites() -> list[str]:
            return [site for site in OUTSIDE_SITES if list(federation.get_site_directory(site).glob(f"*/fragments/0/{stripe['id']}"))]

        backup_path = export_backup(federation, "earlier")
        federation.run_command("unprotect", "survey:scratch", site="site01")
        time.sleep(10)
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        assert not list_outside_sites()
        time.sleep(2)

        restore_backup(federation, backup_path, deletes_replicas=not IS_CONTROL)
        wait_until(list_outside_sites, 20)
        time.sleep(5)
        region = federation.run_json("stat", "survey:patients", site="site01")["region"]
        fsck = federation.run_command("fsck", site="site01", role="admin", check=False)
        protect = federation.run_command("protect", "survey:", site="site01", check=False)
        check_promise(
            not list_outside_sites(),
            f"repair has written stripe {stripe['id']} to {list_outside_sites()}; stat shows region {region!r}, "
            f"fsck exited with code {fsck.returncode}, and protect with {protect.returncode}: {protect.stderr[-300:]!r}")


run_reproduction(run_scenario)
