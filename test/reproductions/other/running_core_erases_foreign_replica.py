"""G1, P145: a running core leaves the replica on another federation's metadata disk untouched.

Trigger: that disk appears at the path of the site's second metadata disk. With --control, that path stays absent.
"""
import time

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation

# This exceeds two of the core's checks of its mirror.
CHECK_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(1) as federation, start_federation(1) as other:
        other.inject_fault("kill", "site01")
        mount_point, foreign_disk = (each.get_site_directory("site01") / "metadata2" for each in (federation, other))
        expected_hashes = hash_tree(foreign_disk / "core/raft")
        assert expected_hashes
        mount_point.rename(federation.work_directory / "own-disk")
        time.sleep(CHECK_DELAY_SECONDS)
        if not IS_CONTROL:
            foreign_disk = foreign_disk.rename(mount_point)
        time.sleep(CHECK_DELAY_SECONDS)
        check_promise(hash_tree(foreign_disk / "core/raft") == expected_hashes, "the other federation's replica was changed")


run_reproduction(run_scenario)
