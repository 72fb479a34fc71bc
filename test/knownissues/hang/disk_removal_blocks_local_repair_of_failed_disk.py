"""Expected: a lost disk is rebuilt inside its site at once, if the group has a spare disk.

Kind: hang (the groups stay without local parity, so the loss of the disk that is being removed makes them unreadable).

Trigger: a disk fails while `disk remove` is emptying another disk of the same store. The store has one spare disk for each group, and the
region has no spare site. With --control, no removal is running.

Cause: internal/state/placement/replacement.go, PlanLocalMove moves the fragments of the failed and the evacuating disks together, and returns
nil if the spare disks suffice only for the failed one (confirmed by the control). Fix: in that case move only the failed disk's fragment.
"""
import os

from _stores import MIB, describe_status, list_disks, list_stripes
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site02"


def get_site_settings(number: int) -> str:
    return "disk_count = 4\n" + ('regions = ["valley", "north"]' if number >= 2 else "")


def run_scenario() -> None:
    with start_federation(5, "round_trip_ms = 4\nindex_shards = 1", get_site_settings) as federation:
        for index in range(20):
            root = federation.write_files(f"survey{index}", {"a": os.urandom(8 * MIB)})
            federation.run_command("publish", root, "--name", f"survey{index}", site="site01")
            federation.run_command("protect", f"survey{index}:", "--region", "north", site="site01")
        removed_disk, failed_disk = [disk["id"] for disk in list_disks(federation, SITE)][:2]

        def count_waiting_groups() -> int:
            """Count the groups on both disks. Each has a working disk outside it that is not being removed."""
            disk_sets = [{fragment["disk"] for fragment in stripe["fragments"]} for stripe in list_stripes(federation, "site01")]
            return sum({removed_disk, failed_disk} <= disk_ids for disk_ids in disk_sets)

        def count_failed_fragments() -> int:
            return sum(fragment["disk"] == failed_disk for stripe in list_stripes(federation, "site01") for fragment in stripe["fragments"])

        # The rate limit only keeps the removal running until the disk fails.
        federation.run_command("site", "set", SITE, "--local-repair-rate", "1MiB", site=SITE, role="admin")
        removal = None if IS_CONTROL else federation.start_command("disk", "remove", removed_disk, site=SITE, role="admin")
        try:
            assert IS_CONTROL or wait_until(lambda: any(disk["state"] == "evacuating" for disk in list_disks(federation, SITE)), 30)
            federation.inject_fault("wipe-disk", SITE, failed_disk)
            assert wait_until(lambda: any(disk["state"] == "failed" for disk in list_disks(federation, SITE)), 30)
            assert count_waiting_groups() >= 3
            federation.run_command("site", "set", SITE, "--local-repair-rate", "0", site=SITE, role="admin")
            check_promise(wait_until(lambda: count_waiting_groups() == 0, 60, 1),
                          f"{count_waiting_groups()} groups with a spare disk still have a fragment on the failed disk after 60 s "
                          f"({count_failed_fragments()} in all): {describe_status(federation, 'site01')}")
        finally:
            if removal:
                removal.kill()
                removal.wait()


run_reproduction(run_scenario)
