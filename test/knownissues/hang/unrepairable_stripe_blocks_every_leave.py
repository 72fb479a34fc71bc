"""Expected: sites leave on their own schedules. `site leave` waits for legal targets of its own stripes, and for readable stores.

Kind: hang (no site of the federation can leave until the region gets a new site, or that owner releases the copy).

Trigger: a region has four sites and one stripe. One of them is destroyed and declared lost, so its group has no legal target. A site outside
that region, which has never held a fragment, then runs `site leave`. It exits 4 indefinitely: the store of the lost site "may hold moved
groups, and is down or unreadable". With --control the region has a fifth site, which takes the lost group.

Cause: `checkStoresWereRead` (internal/server/core/durabilityservice/health/readability.go) requires every store with any group to be online,
also one that was lost before the drain began, and so cannot have received a moved group (confirmed by the control). Fix: skip stores that
have been offline since before the leave, or record which stores received its groups.
"""

import json
import os

from _core import get_error_text, get_site_state, try_command
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

REGION_SITE_COUNT = 5 if IS_CONTROL else 4
OWNER_SITE, LEAVING_SITE = "site01", "site07"


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {json.dumps(['valley'] + ['north'] * (number <= REGION_SITE_COUNT))}"


def run_scenario() -> None:
    with start_federation(site_count=7, get_site_settings=get_site_settings) as federation:
        federation.run_command("publish", federation.write_files("survey", {"file": os.urandom(1000)}), "--name", "survey", "--region", "north", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        (stripe,) = federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin")
        lost_site = max(fragment["site"] for fragment in stripe["fragments"])
        federation.inject_fault("destroy", lost_site)
        assert wait_until(lambda: get_site_state(federation, lost_site, OWNER_SITE) == "unreachable", 90)
        federation.run_command("site", "declare-lost", lost_site, site=OWNER_SITE, role="admin")

        result = try_command(federation, "site", "leave", LEAVING_SITE, site=LEAVING_SITE, role="admin", timeout="75s")
        check_promise(result.returncode == 0, f"a site without fragments cannot leave: {get_error_text(result)}")


run_reproduction(run_scenario)
