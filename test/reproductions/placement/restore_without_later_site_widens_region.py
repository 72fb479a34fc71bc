"""B30, P46, P137: a restore keeps the region that `publish --region` confirmed, and no fragment goes outside it.

All five sites of the backup are in valley and in north. site06 then joins only valley, so the owner narrows to north.
Trigger: the backup precedes that admission. With --control, it follows it, and still precedes the narrowing.
No replica survives, so the region comes from the agent; with --replicas they survive. site06 is destroyed, and
joins again as site07. site05 then lowers its pledge, which moves its groups.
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

        root = federation.write_files("survey", {"a": os.urandom(200_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        backup_path = export_backup(federation, "before")
        add_site("site06")
        if IS_CONTROL:
            backup_path = export_backup(federation, "after")
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        time.sleep(2)
        federation.inject_fault("destroy", "site06")
        assert wait_until(lambda: federation.run_command("site", "declare-lost", "site06", site="site01", role="admin", check=False).returncode == 0, 60)
        time.sleep(3)

        restore_backup(federation, backup_path, deletes_replicas="--replicas" not in sys.argv)
        federation.run_command("protect", "survey:", site="site01")
        add_site("site07")
        federation.run_command("site", "set", "site05", "--pledge", 0, "--timeout", "20s", site="site05", role="admin", check=False)

        def list_outside_fragments() -> list[str]:
            return [path.name for path in federation.get_site_directory("site07").glob("*/fragments/*/*")]

        wait_until(list_outside_fragments, 20)
        region = federation.run_json("stat", "survey:a", site="site01")["region"]
        fsck = federation.run_command("fsck", site="site01", role="admin", check=False)
        check_promise(
            not list_outside_fragments(),
            f"site07, outside north, has fragments {list_outside_fragments()}; stat shows region {region!r}; fsck exits {fsck.returncode}")


run_reproduction(run_scenario)
