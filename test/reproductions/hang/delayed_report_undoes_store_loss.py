"""P146, G1: after `node declare-lost` has exited 0, a dead store stays lost and its groups do not wait for the grace period.

A hung store runs for a second, and then dies, while the link between its site and the leader of `durability` stalls. The site's
core crashes, and `node declare-lost` exits with code 0 through another core. When the link recovers, the store's last
report must not undo the declaration. The spare site has no pledge until then, which stands for a repair that takes long.

With --control the link does not stall.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE = "site08"
REGION_SITES = [f"site{number:02d}" for number in range(1, 6)]


def get_site_settings(number: int) -> str:
    return "disk_count = 4\nregions = " + ('["north", "valley"]' if number <= len(REGION_SITES) else '["valley"]')


def run_scenario() -> None:
    with start_federation(site_count=8, get_site_settings=get_site_settings) as federation:
        def list_stripe_sites() -> set[str]:
            stripe = federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin")[0]
            return {fragment["site"] for fragment in stripe["fragments"]}

        def list_disk_states(site: str) -> set[str]:
            return {disk["state"] for disk in federation.list_rows("disk", "list", "--site", site, site=OWNER_SITE, role="admin")}

        root = federation.write_files("survey", {"a": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        (spare_site,) = set(REGION_SITES) - list_stripe_sites()
        federation.run_command("site", "set", spare_site, "--pledge", 1, site=spare_site, role="admin")
        time.sleep(12)  # The leaders are rebalanced after a start.
        leaders = [group["leader"] for group in federation.run_json("core", "status", site=OWNER_SITE, role="admin")["groups"]]
        site = min(list_stripe_sites() - set(leaders[:2]))
        federation.inject_fault("pause", f"{site}-store")
        assert wait_until(lambda: list_disk_states(site) == {"offline"}, 60), f"the store of {site} is not down"

        if not IS_CONTROL:
            federation.inject_fault("partition", site, "--from", leaders[1])
        federation.inject_fault("resume", f"{site}-store")
        time.sleep(1)
        federation.inject_fault("kill", f"{site}-store")
        federation.inject_fault("kill", f"{site}-core")
        if IS_CONTROL:
            federation.inject_fault("start", f"{site}-core")  # The report has arrived, so this core must mark the store down again.
        federation.run_command("node", "declare-lost", "store", site=site, role="admin")
        assert list_disk_states(site) == {"lost"}, f"the disks of {site} are not lost after the declaration"
        if not IS_CONTROL:
            federation.inject_fault("heal")
            time.sleep(2)
            federation.inject_fault("start", f"{site}-core")

        federation.run_command("site", "set", spare_site, "--pledge", "100GiB", site=spare_site, role="admin")
        is_repaired = wait_until(lambda: spare_site in list_stripe_sites(), 45)
        status = federation.run_json("status", site=OWNER_SITE, role="admin")
        check_promise(
            is_repaired,
            f"the disks of the store that was declared lost are {list_disk_states(site)}; after 45 s by_margin is "
            f"{status['stripes']['by_margin']}, and repair is {status['repair']}",
        )


run_reproduction(run_scenario)
