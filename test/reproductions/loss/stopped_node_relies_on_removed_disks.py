"""P2, P143, P145: after the disks of a store are removed and erased, a site's keys survive the loss of one metadata disk.

Trigger: the gateway is stopped, and `disk remove` runs without --config. With --control, it has that flag.
After a refusal that names the gateway, the script starts it and repeats the command.
"""
from harness import IS_CONTROL, run_reproduction, start_federation, wait_until
from removed_store import SITE, check_keys_survive_erasure, list_sealed_disks


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        disks = list_sealed_disks(federation)
        flags = ["--config", federation.get_site_directory(SITE) / "config/store.toml"] * IS_CONTROL
        federation.inject_fault("kill", f"{SITE}-gateway")
        for disk in disks:
            removal = ["disk", "remove", disk["id"], *flags]
            result = federation.run_command(*removal, site=SITE, role="admin", check=False)
            if result.returncode:
                assert b"gateway" in result.stderr, result.stderr
                federation.inject_fault("start", f"{SITE}-gateway")
                assert wait_until(lambda: federation.run_command(*removal, site=SITE, role="admin", check=False).returncode == 0, 60)
        check_keys_survive_erasure(federation, disks)


run_reproduction(run_scenario)
