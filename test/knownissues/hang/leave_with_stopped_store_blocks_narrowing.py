"""Expected: `site leave` exits 0 only when the site holds no fragment, so that its disks can be erased.

Kind: hang (every narrowing of data that the site once held exits 4, until that site attests its disks or is expelled).

Trigger: a site's store is stopped and declared lost, and the site leaves. `site leave` exits 0 with "its disks [can be] erased", although they
still have fragments with queued deletions. The site erases everything. A later `protect --region` then exits 4, because that site has "not
confirmed the deletion", and names no remedy. With --control the store runs during the leave.

Cause: `checkDeletionsConfirmed` (internal/server/core/durabilityservice/leave.go) skips offline stores, and `ListStoreDeletions` failed disks,
while `IsOutsideFederation` (contentstate/narrowing.go) exempts only expelled sites (confirmed by the control). Fix: let the leave wait for
`disk remove --erased` of each disk with a queued deletion, and say so.
"""

import json
import os

from _core import get_error_text, try_command
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE = "site01"


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {json.dumps(['valley'] + ['north'] * (number <= 4))}"


def run_scenario() -> None:
    with start_federation(site_count=7, get_site_settings=get_site_settings) as federation:
        federation.run_command("publish", federation.write_files("survey", {"file": os.urandom(3 << 20)}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        leaving_site = max(fragment["site"] for stripe in federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin") for fragment in stripe["fragments"])
        if not IS_CONTROL:
            federation.inject_fault("kill", f"{leaving_site}-store")
            federation.run_command("node", "declare-lost", "store", site=leaving_site, role="admin")
        if try_command(federation, "site", "leave", leaving_site, site=leaving_site, role="admin", timeout="60s").returncode:
            assert not IS_CONTROL
            return
        fragment_count = sum(path.is_file() for path in federation.get_site_directory(leaving_site).glob("disk*/fragments/**/*"))
        federation.inject_fault("destroy", leaving_site)

        result = try_command(federation, "protect", "survey:", "--region", "north", site=OWNER_SITE, timeout="45s")
        check_promise(result.returncode == 0, f"`site leave` exited 0 with {fragment_count} fragments on its disks, and a narrowing fails: {get_error_text(result)}")


run_reproduction(run_scenario)
