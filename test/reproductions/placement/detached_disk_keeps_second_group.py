"""B28, P39 past its stated limit: a site never holds more than one local group of a stripe.

Trigger: a disk is detached and removed, but not erased. Its site is lost and returns, and a later repair gives it
another group of the same stripe. With --control, the disk is erased.
"""
import os
import shutil
from pathlib import Path
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

NORTH_SITES = {f"site{number:02d}" for number in range(6, 10)}


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number >= 6)}"


def run_scenario() -> None:
    with start_federation(site_count=9, get_site_settings=get_site_settings) as federation:
        def list_fragments(site: str) -> list[Any]:
            stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
            return [fragment for fragment in stripe["fragments"] if fragment["site"] == site]

        def retry_as_admin(site: str, *arguments: str) -> None:
            assert wait_until(lambda: federation.run_command(*arguments, site=site, role="admin", check=False).returncode == 0, 90), arguments

        def lose_site(site: str) -> None:
            federation.inject_fault("kill", site)
            retry_as_admin("site01", "site", "declare-lost", site)

        root = federation.write_files("survey", {"a": os.urandom(2_000_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        site, second_site, *other_holders = sorted(filter(list_fragments, NORTH_SITES))
        if len(other_holders) == 2:
            federation.run_command("sim", "add-site", "site10", "--region", "north", "--dir", federation.sim_directory)
        fragment = list_fragments(site)[0]
        mount_point = next(Path(disk["path"]) for disk in federation.sites[site]["disks"] if disk["id"] == fragment["disk"])
        detached_path = mount_point.rename(mount_point.with_name("detached"))
        assert wait_until(lambda: fragment not in list_fragments(site), 90), "the detached disk was not rebuilt"
        if IS_CONTROL:
            shutil.rmtree(detached_path)
        retry_as_admin(site, "disk", "remove", fragment["disk"], *["--erased"] * IS_CONTROL)

        lose_site(site)
        assert wait_until(lambda: not list_fragments(site), 90), "the lost site was not rebuilt"
        federation.inject_fault("start", site)
        retry_as_admin(site, "site", "resume", site)
        lose_site(second_site)
        wait_until(lambda: list_fragments(site), 90)
        groups = {current["group"] for current in list_fragments(site)}
        if list(detached_path.glob("fragments/*/*")):
            groups.add(fragment["group"])
        check_promise(len(groups) <= 1, f"the disks of {site} have fragments of the groups {sorted(groups)}")


run_reproduction(run_scenario)
