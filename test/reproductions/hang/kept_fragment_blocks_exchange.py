"""P9, P13, P21: the group of a lost site is rebuilt while the region has a legal placement for the whole stripe.

A stripe has four groups in a region of six sites. One group leaves a site at which a disk stays failed, so that site can
take only that group. A second group leaves a site that has too few disks from then on. Its new site is destroyed and
declared lost, and a disk with one old fragment of it is mounted again. Repair must move the first group back, and rebuild
the second at the vacated site. The first site has no pledge until then, which stands for a repair that takes long.

With --control that disk is not mounted again.
"""
import os
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE = "site07"
REPAIR_TIMEOUT_SECONDS = 100


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 6)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        def list_stripe_sites() -> set[str]:
            stripe = federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin")[0]
            return {fragment["site"] for fragment in stripe["fragments"]}

        def list_used_disks(site: str) -> list[Path]:
            return [path.parents[2] for path in federation.get_site_directory(site).glob("disk*/fragments/*/*")]

        def unmount_disk(mount_point: Path) -> Path:
            return mount_point.rename(federation.work_directory / f"{mount_point.parent.name}-{mount_point.name}")

        root = federation.write_files("survey", {"a": os.urandom(2_000_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        restricted_site, keeping_site, _, _ = sorted(list_stripe_sites())

        mount_point, failed_disk, _ = list_used_disks(restricted_site)
        unmounted_path = unmount_disk(mount_point)
        unmount_disk(failed_disk)
        assert wait_until(lambda: restricted_site not in list_stripe_sites(), 70), f"the group has not left {restricted_site}"
        federation.run_command("site", "set", restricted_site, "--pledge", 1, site=restricted_site, role="admin")
        unmounted_path.rename(mount_point)

        previous_sites = list_stripe_sites()
        mount_point, working_disk, _ = list_used_disks(keeping_site)
        fragment_disks = [disk for disk in federation.sites[keeping_site]["disks"] if str(disk["id"]).isdigit()]
        destroyed_disks = [disk for disk in fragment_disks if Path(disk["path"]) not in (mount_point, working_disk)]
        unmounted_path = unmount_disk(mount_point)
        for disk in destroyed_disks:
            shutil.rmtree(unmount_disk(Path(disk["path"])))
        assert wait_until(lambda: keeping_site not in list_stripe_sites(), 70), f"the group has not left {keeping_site}"
        assert wait_until(lambda: not list_used_disks(keeping_site), 30), "the third fragment is not deleted"
        for disk in destroyed_disks:
            federation.run_command("disk", "remove", disk["id"], "--erased", site=keeping_site, role="admin")
        (lost_site,) = list_stripe_sites() - previous_sites

        federation.inject_fault("destroy", lost_site)
        federation.run_command("site", "declare-lost", lost_site, site=OWNER_SITE, role="admin")
        if not IS_CONTROL:
            unmounted_path.rename(mount_point)
        time.sleep(12)
        federation.run_command("site", "set", restricted_site, "--pledge", "100GiB", site=restricted_site, role="admin")
        start_time = time.monotonic()
        is_repaired = wait_until(lambda: lost_site not in list_stripe_sites(), REPAIR_TIMEOUT_SECONDS)
        status = federation.run_json("status", site=OWNER_SITE, role="admin")
        print(f"{restricted_site=}, {keeping_site=}, {lost_site=}; {is_repaired=} after {time.monotonic() - start_time:.0f} s")
        check_promise(
            is_repaired,
            f"the group of {lost_site} is not rebuilt: by_margin is {status['stripes']['by_margin']}, repair is {status['repair']}, "
            f"and the warnings are {[warning['message'] for warning in status['warnings']]}",
        )


run_reproduction(run_scenario)
