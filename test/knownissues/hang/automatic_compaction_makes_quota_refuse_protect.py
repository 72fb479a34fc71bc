"""Expected: a quota refuses only a `protect` that would exceed it. Expected: a file that fits before and after an automatic compaction also
fits during it, or the `protect` waits or exits 4.

Kind: other. The `protect` exits 6 and advises releasing copies, although the user has done nothing that uses the quota. A job would end as failed.
By the manual, with the default retention period that lasts an hour, or up to 7 days if the last `core backup` needs the sources.

Trigger: a user with 16 small stripes uses 65% of the quota, and the agent compacts them by itself. The user then protects a file of 6% of the
quota. With --control, the user protects it once the sources are deleted.

Cause: FindExcess in internal/state/durability/usagestate/reservation.go compares the quota with StoredBytes, which counts both the sources of a
compaction and its targets (inferred). Leave replaced stripes and the reservations of compactions out of that comparison.
"""
import os

from _procedures import require
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "30s"') as federation:
        user = federation.sites[SITE]["user"]

        def get_stored_bytes() -> int:
            return federation.list_rows("usage", site=SITE)[0]["stored_bytes"]

        def count_stripes() -> int:
            return len(federation.list_rows("stripe", "list", site=SITE, role="admin"))

        root = federation.write_files("survey", {"runs/0.raw": os.urandom(2 << 20)})
        federation.run_command("publish", root, "--name", "survey", site=SITE)
        for number in range(16):
            federation.write_files("survey", {f"runs/{number}.raw": os.urandom(2 << 20)})
            federation.run_command("protect", "survey:", site=SITE)
            if number == 14:
                initial_bytes = get_stored_bytes() * 16 // 15
        quota_bytes = int(initial_bytes / 0.65)
        federation.run_command("quota", "set", user, f"{quota_bytes}B", site=SITE, role="admin")
        require(wait_until(lambda: count_stripes() > 16, 120, 0.2), "the agent did not compact within 120 s")
        if IS_CONTROL:
            require(wait_until(lambda: count_stripes() < 16, 120), "the sources were not deleted within 120 s")
        federation.write_files("survey", {"runs/new.raw": os.urandom(3 << 20)})
        result = federation.run_command("protect", "survey:", site=SITE, check=False)
        check_promise(result.returncode != 6, f"the user stores {initial_bytes >> 20} MiB without the compaction, but protect exited 6: {result.stderr!r}")


run_reproduction(run_scenario)
