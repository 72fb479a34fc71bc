"""G1, P104: disks that are unmounted for a while, and return intact, cost no key.

Both metadata disks and three of four fragment disks disappear under a running site, and leave empty mount points.
Trigger: the nodes run for 12 s more. With --control, they are killed first. The site then starts with all of its disks.
"""
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site02"
ABSENT_NAMES = ["metadata1", "metadata2", "disk01", "disk02", "disk03"]
# This exceeds two of a node's checks of its sealing key.
SEALING_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        directory = federation.get_site_directory(SITE)
        time.sleep(SEALING_DELAY_SECONDS)
        if IS_CONTROL:
            federation.inject_fault("kill", SITE)
        for name in ABSENT_NAMES:
            (directory / name).rename(federation.work_directory / name)
            (directory / name).mkdir()
        time.sleep(SEALING_DELAY_SECONDS)
        federation.inject_fault("kill", SITE)
        # The mount hides what the nodes wrote to the mount point.
        for name in ABSENT_NAMES:
            shutil.rmtree(directory / name)
            (federation.work_directory / name).rename(directory / name)
        federation.inject_fault("start", SITE)
        time.sleep(5)
        roles = ("core", "gateway", "store")
        failed_roles = [role for role in roles if "it is sealed" in federation.read_log(f"{SITE}-{role}").splitlines()[-1]]
        check_promise(not failed_roles, f"{failed_roles} exit with 'it is sealed' although every disk is mounted and intact")


run_reproduction(run_scenario)
