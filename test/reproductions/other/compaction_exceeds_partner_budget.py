"""P35, P12: a compaction keeps to the repair budget of each site.

Trigger: a site that holds groups has a lower budget than the owner's. With --control, the owner's limits each share.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

BUDGET_MBIT = 4
# Permits the short bursts of P12.
MAX_RATE_FACTOR = 2


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        for name in ("first", "second"):
            root = federation.write_files("survey", {name: os.urandom(16 << 20)})
            federation.run_command("publish", root, "--name", "survey", site="site01")
            federation.run_command("protect", "survey:", site="site01")
        for number in range(2, 6):
            site = f"site{number:02d}"
            federation.run_command("site", "set", site, "--repair-mbit", BUDGET_MBIT, site=site, role="admin")
        if IS_CONTROL:
            federation.run_command("site", "set", "site01", "--repair-mbit", 5 * BUDGET_MBIT, site="site01", role="admin")
        time.sleep(3)

        start_time = time.monotonic()
        federation.run_command("compact", "survey", site="site01")
        seconds = time.monotonic() - start_time

        [stripe] = federation.list_rows("stripe", "list", site="site01", role="admin")
        data_group_count = len({fragment["site"] for fragment in stripe["fragments"]}) - 2
        rate_mbit = stripe["payload_bytes"] / data_group_count * 8 / seconds / 1e6
        check_promise(rate_mbit <= MAX_RATE_FACTOR * BUDGET_MBIT, f"each site received {rate_mbit:.0f} Mbit/s for {seconds:.1f} s")


run_reproduction(run_scenario)
