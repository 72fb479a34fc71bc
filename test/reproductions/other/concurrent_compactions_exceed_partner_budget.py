"""P35, P12: compactions together keep to the repair budget of each site.

Trigger: four owners compact at once, and all write to the same partners. With --control, they take turns.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

BUDGET_MBIT = 8
COLLECTION_COUNT = 4
PARTNER_SITE = "site05"
# Permits the short bursts of P12.
MAX_RATE_FACTOR = 1.5


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        owner_sites = [f"site{number:02d}" for number in range(1, COLLECTION_COUNT + 1)]
        for site in owner_sites:
            for name in ("first", "second"):
                root = federation.write_files(site, {name: os.urandom(8 << 20)})
                federation.run_command("publish", root, "--name", f"of-{site}", site=site)
                federation.run_command("protect", f"of-{site}:", site=site)
        federation.run_command("site", "set", PARTNER_SITE, "--repair-mbit", BUDGET_MBIT, site=PARTNER_SITE, role="admin")
        time.sleep(3)

        start_time = time.monotonic()
        with ThreadPoolExecutor(1 if IS_CONTROL else COLLECTION_COUNT) as executor:
            list(executor.map(lambda site: federation.run_command("compact", f"of-{site}", site=site), owner_sites))
        seconds = time.monotonic() - start_time

        received_bytes = 0
        for stripe in federation.list_rows("stripe", "list", site="site01", role="admin"):
            sites = {fragment["site"] for fragment in stripe["fragments"]}
            assert PARTNER_SITE in sites, sites
            received_bytes += stripe["payload_bytes"] / (len(sites) - 2)
        rate_mbit = received_bytes * 8 / seconds / 1e6
        check_promise(rate_mbit <= MAX_RATE_FACTOR * BUDGET_MBIT, f"the partner received {rate_mbit:.0f} Mbit/s for {seconds:.1f} s")


run_reproduction(run_scenario)
