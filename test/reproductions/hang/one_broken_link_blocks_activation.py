"""P152, G1: once the last node is upgraded, the new version activates by itself.

Five sites of cbb6760 upgrade one at a time. Trigger: before the last one, the link between site02 and site03 is cut.
With --control no link is cut.
"""
import os
import time
from pathlib import Path
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

ACTIVATION_TIMEOUT_SECONDS = 45


def run_scenario() -> None:
    with start_federation(site_count=5, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        def get_status(site: str) -> Any:
            return federation.run_json("status", site=site, role="admin")

        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        for site in federation.sites:
            if site == "site05" and not IS_CONTROL:
                federation.inject_fault("partition", "site02", "--from", "site03")
            federation.inject_fault("kill", site)
            federation.inject_fault("start", site)
            time.sleep(3)
        is_active = wait_until(lambda: get_status("site01")["federation_version"] >= 3, ACTIVATION_TIMEOUT_SECONDS)
        status, blockers = get_status("site01"), {site: get_status(site)["upgrade_blockers"] for site in federation.sites}
        check_promise(
            is_active,
            f"version 2 is active {ACTIVATION_TIMEOUT_SECONDS} s after the last upgrade; states are "
            f"{[site['state'] for site in status['sites']]}, warnings are {status['warnings']}, and upgrade_blockers are {blockers}")


run_reproduction(run_scenario)
