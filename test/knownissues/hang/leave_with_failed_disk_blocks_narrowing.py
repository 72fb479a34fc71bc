"""Expected: `site leave` exits 0 only when no later narrowing has to wait for the site.

Kind: hang (every narrowing of data that the site once held exits 4, until that site attests its disks or is expelled).

Trigger: one disk of a site fails, and the site leaves. `site leave` exits 0, although that disk has a queued deletion. The site erases
everything. A later `protect --region` then exits 4, because that site has "not confirmed the deletion". With --control no disk fails.

Cause: `checkDisksErased` (internal/server/core/durabilityservice/leave.go) covers only the disks of lost stores, while `IsOutsideFederation`
(contentstate/narrowing.go) exempts only expelled sites (confirmed by the control).
"""

import json
import os

from _core import get_error_text, try_command
from _stores import list_disks
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE = "site01"


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {json.dumps(['valley'] + ['north'] * (number <= 4))}"


def run_scenario() -> None:
    with start_federation(site_count=7, get_site_settings=get_site_settings) as federation:
        federation.run_command("publish", federation.write_files("survey", {"file": os.urandom(3 << 20)}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        (stripe,) = federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin")
        leaving_site, disk_id = max((fragment["site"], fragment["disk"]) for fragment in stripe["fragments"])
        if not IS_CONTROL:
            federation.inject_fault("wipe-disk", leaving_site, disk_id)
            assert wait_until(lambda: any(disk["state"] == "failed" for disk in list_disks(federation, leaving_site)), 60)
        if try_command(federation, "site", "leave", leaving_site, site=leaving_site, role="admin", timeout="60s").returncode:
            assert not IS_CONTROL
            return
        federation.inject_fault("destroy", leaving_site)

        result = try_command(federation, "protect", "survey:", "--region", "north", site=OWNER_SITE, timeout="45s")
        check_promise(result.returncode == 0, f"`site leave` exited 0, and a narrowing fails: {get_error_text(result)}")


run_reproduction(run_scenario)
