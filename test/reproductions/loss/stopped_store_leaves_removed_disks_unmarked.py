"""P2, P143, P145: after the disks of a store are removed and erased, a site's keys survive the loss of one metadata disk.

The store is stopped. Trigger: only the last `disk remove` has --config. With --control, each has it.
"""
from harness import IS_CONTROL, run_reproduction, start_federation
from removed_store import SITE, check_keys_survive_erasure, list_sealed_disks


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        disks = list_sealed_disks(federation)
        federation.inject_fault("kill", f"{SITE}-store")
        for disk in disks:
            flags = ["--config", federation.get_site_directory(SITE) / "config/store.toml"] * (IS_CONTROL or disk == disks[-1])
            federation.run_command("disk", "remove", disk["id"], *flags, site=SITE, role="admin")
        check_keys_survive_erasure(federation, disks)


run_reproduction(run_scenario)
