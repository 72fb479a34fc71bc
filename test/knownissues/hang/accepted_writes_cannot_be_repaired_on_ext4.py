"""Expected: an accepted write leaves room at legal sites to repair the loss of any two, and only free space on the disks counts as room.

Kind: hang (stripes stay degraded, some without margin, until disks are added).

Trigger: each fragment disk is an ext4 file system with the default options and no other data, and the pledges equal the disks' sizes.
Users protect until a write is refused. Then two sites are lost. With --control, the pledges are 80% of the disks' sizes. Needs root.

Cause: internal/state/placement/capacity.go, getDiskRoom takes CapacityBytes minus the fragments' bytes as the room. CapacityBytes is f_blocks
(internal/base/diskspace), and newStoreUpdate reduces the reported free bytes to the flag Full. So admission counts the 5% that ext4 reserves
for root, the store's own reserve and all other files as room for repair, with a slack of only 2% (confirmed by the control). Fix: record the
capacity as the fragments' bytes plus the free bytes, less the reserve.
"""
import os
import shutil
import subprocess
from pathlib import Path

from _stores import MIB, declare_sites_lost, describe_status, enter_mount_namespace, get_status, list_disks, unmount_all, wait_for_full_margin
from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation

IMAGE_SIZE = "32M"


def move_to_ext4(path: Path) -> None:
    image_path, copy_path = path.with_suffix(".image"), path.with_suffix(".copy")
    path.rename(copy_path)
    path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-N", "1024", image_path, IMAGE_SIZE], check=True, capture_output=True)
    subprocess.run(["mount", "-o", "loop", image_path, path], check=True)
    subprocess.run(["cp", "-a", f"{copy_path}/.", path], check=True)
    shutil.rmtree(copy_path)


def check_repair(federation: Federation) -> None:
    federation.run_command("sim", "down", "--dir", federation.sim_directory)
    for path in sorted(federation.sim_directory.glob("sites/*/disk??")):
        move_to_ext4(path)
    federation.run_command("sim", "up", "--dir", federation.sim_directory)
    sites = list(federation.sites)
    for site in sites:
        size_bytes = sum(shutil.disk_usage(disk["path"]).total for disk in list_disks(federation, site))
        federation.run_command("site", "set", site, "--pledge", size_bytes * (80 if IS_CONTROL else 100) // 100, site=site, role="admin")

    refusal_count = index = 0
    while refusal_count < len(sites):
        site, name = sites[index % len(sites)], f"survey{index}"
        federation.run_command("publish", federation.write_files(name, {"a": os.urandom(2 * MIB)}), "--name", name, site=site)
        result = federation.run_command("protect", f"{name}:", site=site, check=False)
        assert result.returncode in (0, 6), result.stderr
        refusal_count, index = refusal_count + 1 if result.returncode else 0, index + 1
    assert wait_for_full_margin(federation, "site01", 30) and get_status(federation, "site01")["stripes"]["total"] > 50

    for site in sites[-2:]:
        federation.inject_fault("kill", site)
    declare_sites_lost(federation, "site01", sites[-2:])
    check_promise(wait_for_full_margin(federation, "site01", 100), f"after 100 s: {describe_status(federation, 'site01')}")


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 4\nindex_shards = 1") as federation:
        try:
            check_repair(federation)
        finally:
            federation.run_command("sim", "down", "--dir", federation.sim_directory, check=False)
            unmount_all(federation.work_directory)


enter_mount_namespace()
run_reproduction(run_scenario)
