"""docs/identity.md, Key files: one discarded disk of a version 3 core with six working disks yields no credentials.

Trigger: the runbook's "Remove a store", which is `disk remove DISK_ID` for each disk. With --control, only two of the
four disks are removed. No removed disk may then hold an unsealed copy of the core's credentials.
"""
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site02"
# An evacuation of a disk with fragments takes longer.
EVACUATION_SECONDS = 12


def has_clear_credentials(disk_path: str) -> bool:
    path = Path(disk_path) / "core/state/credentials"
    return path.exists() and path.read_bytes().startswith(b"FSST\x01\x00")


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        disks = [disk for disk in federation.sites[SITE]["disks"] if disk["holds"] == "fragments"]
        assert wait_until(lambda: not any(has_clear_credentials(disk["path"]) for disk in disks), 60), "not sealed after 60 s"
        removed_disks = disks[:2] if IS_CONTROL else disks
        for disk in removed_disks:
            time.sleep(EVACUATION_SECONDS)
            federation.run_command("disk", "remove", disk["id"], site=SITE, role="admin")
        time.sleep(EVACUATION_SECONDS)
        exposed_paths = [disk["path"] for disk in removed_disks if has_clear_credentials(disk["path"])]
        check_promise(not exposed_paths, f"removed disks hold the running core's unsealed private key: {exposed_paths}")


run_reproduction(run_scenario)
