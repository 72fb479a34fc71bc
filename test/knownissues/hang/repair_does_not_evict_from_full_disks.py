"""Expected: an accepted write leaves room to repair the loss of a site, and repair evicts other groups from a full legal site.

Kind: hang (stripes stay at margin 1 while other sites have room).

Trigger: a small site pledges the size of its disks, and is the only spare site of a region's stripes. A site outside the region is lost,
and its repair fills the small site's disks. Then a site of the region is lost. With --control, its disks are larger, so that the same pledge is the limit. Needs root.

Cause: internal/state/placement/room.go, ListFullStores counts only disks for which canStore holds, and that excludes each disk that reports itself
as full. A store whose disks are the limit is therefore never a source of evictions (confirmed by the control). Fix: count working disks that are
full but not slow, and evict until they have twice the reserve free.
"""
import os

from _stores import MIB, declare_sites_lost, describe_status, enter_mount_namespace, get_status, resize_disks, unmount_all, wait_for_full_margin
from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation

SMALL_SITE = "site07"
# Ten fragments of 520 KiB leave less than the reserve of 5% free. Large disks always reach their reserve before their size.
DISK_SIZE_BYTES = 5400 << 10


def get_site_settings(number: int) -> str:
    pledge_bytes = 4 * DISK_SIZE_BYTES if number == 7 else 120 * MIB
    return f'disk_count = 4\npledge = "{pledge_bytes}"\n' + ('regions = ["valley", "north"]' if number >= 3 else "")


def check_repair(federation: Federation) -> None:
    resize_disks(federation, {SMALL_SITE: DISK_SIZE_BYTES * (2 if IS_CONTROL else 1)})
    for index in range(48):
        site, name = ("site01", "site03", "site04", "site05")[index % 4], f"survey{index}"
        federation.run_command("publish", federation.write_files(name, {"a": os.urandom(2 * MIB)}), "--name", name, site=site)
        region_arguments = ["--region", "north"] if index < 7 else []
        result = federation.run_command("protect", f"{name}:", *region_arguments, site=site, check=False)
        assert result.returncode in (0, 6), result.stderr
    assert wait_for_full_margin(federation, "site01", 30)

    federation.inject_fault("destroy", "site02")
    declare_sites_lost(federation, "site01", ["site02"])
    assert wait_for_full_margin(federation, "site01", 60)
    federation.inject_fault("destroy", "site06")
    declare_sites_lost(federation, "site01", ["site06"])
    if not wait_for_full_margin(federation, "site01", 100):
        usage = {site["name"]: f"{site['used_bytes'] // MIB}/{site['pledged_bytes'] // MIB} MiB" for site in get_status(federation, "site01")["sites"]}
        check_promise(False, f"after 100 s: {describe_status(federation, 'site01')}; usage {usage}")


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 4\nindex_shards = 1", get_site_settings=get_site_settings) as federation:
        try:
            check_repair(federation)
        finally:
            federation.run_command("sim", "down", "--dir", federation.sim_directory, check=False)
            unmount_all(federation.work_directory)


enter_mount_namespace()
run_reproduction(run_scenario)
