"""Expected: the loss of a site is repaired while enough legal sites with room remain. If a site is legal only for its former group, the
scheduler moves that group back, and uses the site that this frees (docs/design/durability.md, Placement).

Kind: hang (the stripe stays at margin 1, and the warning asks for more sites, disks or pledges).

Trigger: in a region of five sites, one of a site's two stores stays down beyond the grace period, and its group is rebuilt at the spare site.
Then another site is lost. With --control, the administrator has run the optional `node declare-lost` for the dead store.

Cause: internal/state/placement/exchange.go, listRestrictedSites counts only sites with a failed disk. The disks of a store that is down are
not marked as failed, so findExchange offers no move, although their unconfirmed deletions bar the site in the same way (confirmed by the
control). Fix: also count a site whose retired group is at a store that is down and overdue.
"""
import os

from _stores import (MIB, declare_sites_lost, describe_status, get_group_sites, list_disks, list_stripes, start_extra_store,
                     wait_for_full_margin)
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def get_site_settings(number: int) -> str:
    return "disk_count = 4\n" + ('regions = ["valley", "north"]' if number >= 3 else "")


def run_scenario() -> None:
    settings = 'round_trip_ms = 4\nindex_shards = 1\nrepair_grace_period = "15s"'
    with start_federation(settings=settings, get_site_settings=get_site_settings) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(3 * MIB)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", "--region", "north", site="site01")
        group_sites = get_group_sites(list_stripes(federation, "site01")[0])
        site, lost_site = group_sites[0], group_sites[1]
        disk_paths = [federation.get_site_directory(site) / f"extra{index}" for index in range(4)]
        second_store = start_extra_store(federation, site, "store2", 7422, disk_paths)
        try:
            assert wait_until(lambda: sum(disk["state"] == "up" for disk in list_disks(federation, site)) == 8, 60)
            dead_disk_ids = {disk["id"] for disk in list_disks(federation, site) if disk["store"] == "store"}
            federation.inject_fault("kill", f"{site}-store")

            def is_rebuilt() -> bool:
                return all(fragment["disk"] not in dead_disk_ids for fragment in list_stripes(federation, "site01")[0]["fragments"])

            assert wait_until(is_rebuilt, 90, 1)
            if IS_CONTROL:
                federation.run_command("node", "declare-lost", "store", site=site, role="admin")
            assert wait_for_full_margin(federation, "site01", 30)

            federation.inject_fault("destroy", lost_site)
            declare_sites_lost(federation, "site01", [lost_site])
            check_promise(wait_for_full_margin(federation, "site01", 100),
                          f"no repair within 100 s, although four sites of the region have a running store: {describe_status(federation, 'site01')}")
        finally:
            second_store.kill()
            second_store.wait()


run_reproduction(run_scenario)
