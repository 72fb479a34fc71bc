"""Expected: `--limit-mbit` bounds the fragments that a job sends.

Kind: other

Trigger: `protect --detach --region north --limit-mbit 4` for 40 MB that are saved in a wider region. The job sends their new
fragments at the repair budget, many times the limit. With --control, the files have no copy yet.

Cause: waitForStep in internal/server/agent/regions/policy.go starts the narrowing's compaction without the job's Limiter, which
only startUploads passes on. Pass Attempt.Limiter to the Policy and its compactions.
"""
import os
import time

from _jobs import OWNER_SITE, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

LIMIT_MBIT, MEASURED_SECONDS = 4, 25
# Twice the limit, and 10 MB for Raft and TLS.
MAX_SENT_BYTES = 2 * LIMIT_MBIT * 125_000 * MEASURED_SECONDS + 10_000_000


def get_site_settings(number: int) -> str:
    return "disk_count = 4\nregions = " + ('["valley", "north"]' if number <= 6 else '["valley"]')


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {f"run{number}": os.urandom(4_000_000) for number in range(10)})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        if not IS_CONTROL:
            federation.run_command("protect", "survey:", site=OWNER_SITE)
        earlier_bytes, start_time = federation.get_sites()[OWNER_SITE]["sent_bytes"], time.monotonic()

        def get_sent_bytes() -> int:
            return federation.get_sites()[OWNER_SITE]["sent_bytes"] - earlier_bytes

        start_job(federation, "survey:", "--region", "north", "--limit-mbit", LIMIT_MBIT)
        is_exceeded = wait_until(lambda: get_sent_bytes() > MAX_SENT_BYTES, MEASURED_SECONDS, 1)
        sent_bytes, seconds = get_sent_bytes(), time.monotonic() - start_time
        check_promise(not is_exceeded, f"the site sent {sent_bytes} bytes in {seconds:.0f} s, or {sent_bytes / 125_000 / seconds:.0f} Mbit/s; the limit is {LIMIT_MBIT}")


run_reproduction(run_scenario)
