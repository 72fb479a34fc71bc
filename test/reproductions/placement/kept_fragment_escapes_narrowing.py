"""P45, B30: `protect --region R` exits 0 only when nothing of the path is stored outside R.

Two disks of a site outside R are unmounted, so their group is rebuilt at another site. One of them is destroyed and
attested as erased. The other is mounted again while the group's new site is away. Its store keeps the old fragment, but
confirms its deletion. The narrowing runs when every node is up again, and does not wait for that fragment.

With --control the new site is not away. With --stopped-store the keeping store is down during the narrowing.
"""
import os
import shutil
import sys
import time
from pathlib import Path
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE = "site07"
OUTSIDE_SITES = ("site01", "site02", "site03")
ABSENCE_SECONDS = 70  # The pause between a store's reconciliations doubles from 1 s to 60 s.


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number >= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        def list_outside_fragments() -> list[Path]:
            return [path for site in OUTSIDE_SITES for path in federation.get_site_directory(site).glob("disk*/fragments/*/*")]

        def list_stripe_sites() -> set[str]:
            stripe = federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin")[0]
            return {fragment["site"] for fragment in stripe["fragments"]}

        def get_status() -> Any:
            return federation.run_json("status", site=OWNER_SITE, role="admin")

        def is_healthy() -> bool:
            status = get_status()
            return bool(status["durable_writes_ready"] and status["stripes"]["by_margin"][2] == status["stripes"]["total"])

        root = federation.write_files("survey", {"a": os.urandom(2_000_000)})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        original_sites = list_stripe_sites()
        returning_disk, destroyed_disk = (path.parents[2] for path in list_outside_fragments()[:2])
        keeping_site = returning_disk.parent.name
        destroyed_id = next(disk["id"] for disk in federation.sites[keeping_site]["disks"] if disk["path"] == str(destroyed_disk))
        unmounted_path = returning_disk.rename(federation.work_directory / "unmounted")
        shutil.rmtree(destroyed_disk.rename(federation.work_directory / "destroyed"))
        assert wait_until(lambda: keeping_site not in list_stripe_sites(), 70), f"the group has not left {keeping_site}"
        site_directory = federation.get_site_directory(keeping_site)
        assert wait_until(lambda: not list(site_directory.glob("disk*/fragments/*/*")), 30), "the third fragment is not deleted"
        (new_site,) = list_stripe_sites() - original_sites
        federation.run_command("disk", "remove", destroyed_id, "--erased", site=keeping_site, role="admin")

        if not IS_CONTROL:
            federation.run_command("site", "away", new_site, "--for", "1h", site=new_site, role="admin")
            time.sleep(3)
        unmounted_path.rename(returning_disk)
        time.sleep(ABSENCE_SECONDS)
        federation.run_command("site", "resume", new_site, site=new_site, role="admin")
        assert wait_until(is_healthy, 60), "the federation is not healthy after the absence"
        if "--stopped-store" in sys.argv:
            federation.inject_fault("kill", f"{keeping_site}-store")

        result = federation.run_command("protect", "survey:", "--region", "north", "--timeout", "30s", site=OWNER_SITE, check=False)
        remaining = [str(path.relative_to(federation.sim_directory)) for path in list_outside_fragments()]
        print(f"protect --region north exited with code {result.returncode}: {result.stdout + result.stderr!r}")
        print(f"pending_deletions is {get_status()['pending_deletions']}")
        start_time = time.monotonic()
        is_deleted = wait_until(lambda: not list_outside_fragments(), 70)
        print(f"deleted: {is_deleted}, {time.monotonic() - start_time:.0f} s later")
        check_promise(result.returncode or not remaining, f"the narrowing is confirmed, but {remaining} remain outside the region")


run_reproduction(run_scenario)
