"""P146, P144, P16: a group that cannot be adopted after its disks have moved is rebuilt on the new store.

The region has four sites, so the site itself is the only legal target. A store dies with one of its disks. The other
disks move to a new store, which also gets three empty ones, and the old store is declared lost.
Trigger: a moved fragment has two bad sectors, which is more than its trailer corrects. With --control it has none.
With --one-empty-disk the new store gets only one empty disk, so the repair must reuse a moved one.
"""
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site04"
REPAIR_TIMEOUT_SECONDS = 75
SECTOR_SIZE = 4096
EMPTY_DISK_COUNT = 1 if "--one-empty-disk" in sys.argv else 3


def get_site_settings(number: int) -> str:
    return "disk_count = 4\nregions = " + ('["north", "valley"]' if number <= 4 else '["valley"]')


def run_scenario() -> None:
    with start_federation(site_count=5, get_site_settings=get_site_settings) as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        root = federation.write_files("survey", {"a": os.urandom(2_000_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.inject_fault("kill", f"{SITE}-store")
        disk_paths = [Path(disk["path"]) for disk in federation.sites[SITE]["disks"] if disk["holds"] == "fragments"]
        fragment_paths = [path for disk_path in disk_paths for path in disk_path.glob("fragments/*/*")]
        disk_paths.remove(fragment_paths[0].parents[2])
        if not IS_CONTROL:
            with fragment_paths[1].open("r+b") as fragment:
                fragment.seek(40 * SECTOR_SIZE)
                fragment.write(bytes(2 * SECTOR_SIZE))

        machine = federation.work_directory / "replacement"
        machine.mkdir()
        federation.run_command(
            "site", "add-node", "store", "--name", "store2", "--host", federation.sites[SITE]["host"], "--port", 7502,
            "--allow-shared-device", "--config", machine / "store.toml",
            *(f"--metadata-disk={machine}/metadata{number}" for number in range(2)),
            *(f"--disk={path}" for path in disk_paths + [machine / f"disk{number}" for number in range(EMPTY_DISK_COUNT)]),
            site=SITE, role="admin")
        command: list[Any] = [federation.binary, "serve", "store", "--config", machine / "store.toml"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as store:
            try:
                federation.run_command("node", "declare-lost", "store", site=SITE, role="admin")
                is_repaired = wait_until(lambda: get_status()["stripes"]["degraded"] == 0, REPAIR_TIMEOUT_SECONDS, 2)
                status, fsck = get_status(), federation.run_command("fsck", site="site01", role="admin", check=False)
            finally:
                store.kill()
        check_promise(
            is_repaired,
            f"by_margin is {status['stripes']['by_margin']} after {REPAIR_TIMEOUT_SECONDS} s, although store2 has enough working disks; "
            f"fsck exits {fsck.returncode}; warnings are {status['warnings']}")


run_reproduction(run_scenario)
