"""B28, P39: a site that keeps a fragment takes no other group of its stripe, also with two stores and without a restore.

Two disks of a site are unmounted, so their group is rebuilt at the region's spare site. One disk is mounted again while
the spare site is away. Its store keeps the old fragment, but confirms its deletion. The site has added a second store.
Then the store of a third site is lost, and its group needs a target.

With --control the spare site goes away only after the disk has returned, so the old fragment is deleted.
"""
import contextlib
import os
import shutil
import subprocess
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE = "site07"
REGION_SITES = [f"site{number:02d}" for number in range(1, 6)]
GROUP_INDEX_OFFSET = 14  # In a fragment's header; see docs/design/format.md.


def get_site_settings(number: int) -> str:
    return "disk_count = 4\nregions = " + ('["north", "valley"]' if number <= len(REGION_SITES) else '["valley"]')


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation, contextlib.ExitStack() as cleanup:
        def list_stripe_sites() -> set[str]:
            stripe = federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin")[0]
            return {fragment["site"] for fragment in stripe["fragments"]}

        root = federation.write_files("survey", {"a": os.urandom(2_000_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        keeping_site, lost_site, *_ = sorted(list_stripe_sites())
        (spare_site,) = set(REGION_SITES) - list_stripe_sites()
        site_directory, machine = federation.get_site_directory(keeping_site), federation.work_directory / "second-machine"
        returning_disk, destroyed_disk, _ = (path.parents[2] for path in site_directory.glob("disk*/fragments/*/*"))
        destroyed_id = next(disk["id"] for disk in federation.sites[keeping_site]["disks"] if disk["path"] == str(destroyed_disk))
        unmounted_path = returning_disk.rename(federation.work_directory / "unmounted")
        shutil.rmtree(destroyed_disk.rename(federation.work_directory / "destroyed"))
        assert wait_until(lambda: spare_site in list_stripe_sites(), 70), f"the group did not move to {spare_site}"
        assert wait_until(lambda: not list(site_directory.glob("disk*/fragments/*/*")), 30), "the third fragment is not deleted"
        federation.run_command("disk", "remove", destroyed_id, site=keeping_site, role="admin")

        machine.mkdir()
        federation.run_command(
            "site", "add-node", "store", "--name", "store2", "--host", federation.sites[keeping_site]["host"], "--port", 7502,
            "--allow-shared-device", "--config", machine / "store.toml",
            *(f"--metadata-disk={machine}/metadata{number}" for number in range(2)),
            *(f"--disk={machine}/disk{number}" for number in range(4)),
            site=keeping_site, role="admin",
        )  # fmt: skip
        command: list[Any] = [federation.binary, "serve", "store", "--config", machine / "store.toml"]
        cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)

        def count_working_disks() -> int:
            return sum(disk["state"] == "up" for disk in federation.list_rows("disk", "list", site=keeping_site, role="admin"))

        def announce_absence() -> None:
            federation.run_command("site", "away", spare_site, "--for", "1h", site=spare_site, role="admin")
            time.sleep(3)

        def read_group_indexes() -> dict[str, int]:
            paths = (path for directory in (site_directory, machine) for path in directory.glob("disk*/fragments/*/*"))
            return {str(path.relative_to(federation.work_directory)): path.read_bytes()[GROUP_INDEX_OFFSET] for path in paths}

        if not IS_CONTROL:
            announce_absence()
        unmounted_path.rename(returning_disk)
        assert wait_until(lambda: count_working_disks() == 7, 40), f"{keeping_site} has not reported 7 working disks"
        time.sleep(10)
        if IS_CONTROL:
            announce_absence()

        federation.inject_fault("kill", f"{lost_site}-store")
        declaration = ("node", "declare-lost", "store")
        assert wait_until(lambda: federation.run_command(*declaration, site=lost_site, role="admin", check=False).returncode == 0, 60)
        is_moved = wait_until(lambda: keeping_site in list_stripe_sites(), 60)
        has_one_group = wait_until(lambda: len(set(read_group_indexes().values())) <= 1, 75)  # Spans a reconciliation.
        summary = f"{keeping_site} received the group of {lost_site}: {is_moved}; group indexes of its files: {read_group_indexes()}"
        check_promise(has_one_group, summary)
        print(summary)


run_reproduction(run_scenario)
