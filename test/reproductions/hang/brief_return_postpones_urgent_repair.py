"""P9, P10: a stripe without margin is repaired after 15 minutes at most, and brief returns do not postpone that.

Two holders of a stripe are killed, with the default grace period. After 8 minutes they run for a few seconds, and are killed again.
With --control they do not return. The script takes 17 minutes.
"""
import os
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

FIRST_OUTAGE_SECONDS = 8 * 60
SECOND_OUTAGE_SECONDS = 8 * 60 + 15


def run_scenario() -> None:
    with start_federation(settings='round_trip_ms = 4\nrepair_grace_period = "24h"') as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(4_000_000)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
        sites = sorted({fragment["site"] for fragment in stripe["fragments"]})[-2:]

        def inject_faults(kind: str) -> None:
            for site in sites:
                federation.inject_fault(kind, site)

        inject_faults("kill")
        time.sleep(FIRST_OUTAGE_SECONDS)
        return_time = time.monotonic()
        if not IS_CONTROL:
            inject_faults("start")
            assert wait_until(lambda: all(site["state"] == "up" for site in get_status()["sites"]), 60)
            inject_faults("kill")
        uptime_seconds = time.monotonic() - return_time
        is_repaired = wait_until(lambda: get_status()["repair"]["repaired_group_count"], SECOND_OUTAGE_SECONDS, 3)
        status = get_status()
        check_promise(
            is_repaired,
            f"{sites} have been down for {FIRST_OUTAGE_SECONDS + SECOND_OUTAGE_SECONDS} s, with one return of {uptime_seconds:.0f} s; "
            f"by_margin is {status['stripes']['by_margin']}, and repair is {status['repair']}",
        )


run_reproduction(run_scenario)
