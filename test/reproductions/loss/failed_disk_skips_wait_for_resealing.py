"""P2, P143, P145: after the disks of a store are removed and erased, a site's keys survive the loss of one metadata disk.

Trigger: one disk has failed and is still listed when the last working one is removed. With --control, it is removed first.
"""
from harness import IS_CONTROL, run_reproduction, start_federation, wait_until
from removed_store import SITE, check_keys_survive_erasure, list_sealed_disks


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        disks = list_sealed_disks(federation)
        federation.inject_fault("wipe-disk", SITE, disks[0]["id"])
        assert wait_until(lambda: any(row["state"] == "failed" for row in federation.list_rows("disk", "list", site=SITE, role="admin")), 60)
        for disk in disks if IS_CONTROL else disks[1:]:
            federation.run_command("disk", "remove", disk["id"], site=SITE, role="admin")
        check_keys_survive_erasure(federation, disks)


run_reproduction(run_scenario)
