"""P2, P143, P145: after the disks of a store are removed and erased, a site's keys survive the loss of one metadata disk.

Trigger: the store and the gateway are stopped during `disk remove --config`. With --control, they run.
"""
from harness import IS_CONTROL, run_reproduction, start_federation
from removed_store import SITE, check_keys_survive_erasure, list_sealed_disks


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        disks = list_sealed_disks(federation)
        config_path = federation.get_site_directory(SITE) / "config/store.toml"
        if not IS_CONTROL:
            for role in ("store", "gateway"):
                federation.inject_fault("kill", f"{SITE}-{role}")
        for disk in disks:
            federation.run_command("disk", "remove", disk["id"], "--erased", "--config", config_path, site=SITE, role="admin")
        check_keys_survive_erasure(federation, disks)


run_reproduction(run_scenario)
