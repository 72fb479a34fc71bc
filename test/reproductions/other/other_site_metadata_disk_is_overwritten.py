"""G1, P145: a metadata disk of another site of the federation destroys nothing, and is left untouched.

Trigger: a site starts once with another site's disk in place of its second metadata disk. With --control, that path is
absent. Both sites then start with their own disks.
"""
import shutil
import time

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation

SITE, OTHER_SITE = "site02", "site03"
ROLES = ("core", "gateway", "store")
# This exceeds two of a node's checks of its sealing key.
SEALING_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        def start_nodes(site: str) -> None:
            for role in ROLES:
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-{role}", check=False)

        time.sleep(SEALING_DELAY_SECONDS)
        for site in (SITE, OTHER_SITE):
            federation.inject_fault("kill", site)
        mount_point, foreign_disk = (federation.get_site_directory(site) / "metadata2" for site in (SITE, OTHER_SITE))
        expected_hashes = hash_tree(foreign_disk)
        own_disk = mount_point.rename(federation.work_directory / "own-disk")
        if not IS_CONTROL:
            foreign_disk.rename(mount_point)
        start_nodes(SITE)
        time.sleep(SEALING_DELAY_SECONDS)
        federation.inject_fault("kill", SITE)
        if not IS_CONTROL:
            mount_point.rename(foreign_disk)
        is_unchanged = hash_tree(foreign_disk) == expected_hashes
        shutil.rmtree(mount_point, ignore_errors=True)
        own_disk.rename(mount_point)
        for site in (SITE, OTHER_SITE):
            start_nodes(site)
        time.sleep(SEALING_DELAY_SECONDS)
        last_lines = [federation.read_log(f"{site}-{role}").splitlines()[-1] for site in (SITE, OTHER_SITE) for role in ROLES]
        failures = [line for line in last_lines if line.startswith("fedstore:")]
        check_promise(not failures, f"with their own disks again, nodes exit with {failures}")
        result = federation.run_command("user", "add", "visitor", "--timeout", "30s", site=SITE, role="admin", check=False)
        check_promise(result.returncode == 0, f"with its own disks again, the site answers {result.stderr!r}")
        check_promise(is_unchanged, "the other site's disk was changed")


run_reproduction(run_scenario)
