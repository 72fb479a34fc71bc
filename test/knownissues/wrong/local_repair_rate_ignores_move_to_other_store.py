"""Expected: `--local-repair-rate` bounds "the site's writes for failed disks and `disk remove`" (docs/operations/background-work.md).

Kind: other.

Trigger: with a limit of 1 MiB/s, `disk remove` runs for two disks of a store of four, so that groups move to the site's second store. With --control,
it runs for one disk, whose fragments stay in their store.

Cause: internal/state/repair/pass.go, scheduleMoves reserves a copy to another store of the site through scheduleCopy, which calls neither
isRateExceeded nor chargeRate; only scheduleLocalMove does (confirmed by the control). The partial rebuild of two failed disks is not limited either
(inferred). Fix: charge the site's local rate for every target at the group's own site.
"""
import os
import time

from _stores import MIB, get_status, list_disks, start_extra_store
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE, OBSERVATION_SECONDS = "site02", 10


def run_scenario() -> None:
    with start_federation(5, "round_trip_ms = 4\nindex_shards = 1") as federation:
        for index in range(24):
            root = federation.write_files(f"survey{index}", {"a": os.urandom(4 * MIB)})
            federation.run_command("publish", root, "--name", f"survey{index}", site="site01")
            federation.run_command("protect", f"survey{index}:", site="site01")
        disk_ids = [disk["id"] for disk in list_disks(federation, SITE)][: 1 if IS_CONTROL else 2]
        disk_paths = [federation.get_site_directory(SITE) / f"extra{index}" for index in range(4)]
        processes = [start_extra_store(federation, SITE, "store2", 7422, disk_paths)]
        try:
            assert wait_until(lambda: sum(disk["state"] == "up" for disk in list_disks(federation, SITE)) == 8, 60)
            federation.run_command("site", "set", SITE, "--local-repair-rate", "1MiB", site=SITE, role="admin")
            start_time = time.monotonic()
            processes += [federation.start_command("disk", "remove", disk_id, site=SITE, role="admin") for disk_id in disk_ids]
            written_bytes = 0
            while time.monotonic() - start_time < OBSERVATION_SECONDS or written_bytes == 0 and time.monotonic() - start_time < 60:
                written_bytes = get_status(federation, "site01")["repair"]["repaired_bytes"]
                elapsed_seconds = time.monotonic() - start_time
                # The allowance of 8 MiB covers the burst of one second and two whole groups.
                check_promise(written_bytes <= (elapsed_seconds + 8) * MIB,
                              f"{written_bytes / MIB:.0f} MiB were written within {elapsed_seconds:.1f} s, at a limit of 1 MiB/s")
                time.sleep(0.5)
            assert written_bytes > 0
        finally:
            for process in processes:
                process.kill()
                process.wait()


run_reproduction(run_scenario)
