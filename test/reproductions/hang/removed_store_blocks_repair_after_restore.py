"""P13, P41, P21: repair rebuilds a lost group at a legal site that has room.

Trigger: that site once had a second store, which was removed as the runbook says, and the metadata has been
restored, however long ago. With --control there is no restore.
"""
import json
import os
import subprocess
from pathlib import Path

from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation, wait_until

NORTH_SITES = {f"site{number:02d}" for number in range(2, 7)}


def restore_backup(federation: Federation, backup_path: Path, sites: list[str]) -> None:
    """Reset the cores of sites, and restore backup_path at site02."""
    config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in sites}
    for site in sites:
        federation.inject_fault("kill", f"{site}-core")
    for config_path in config_paths.values():
        federation.run_command("core", "reset", "--config", config_path)
    has_flags = b"--allow-data-loss" in federation.run_command("core", "restore", "--help").stdout
    flags = ["--allow-data-loss"] if has_flags else []
    federation.run_command("core", "restore", backup_path, *flags, "--config", config_paths["site02"])
    for site in sites:
        federation.inject_fault("start", f"{site}-core")

    def is_ready() -> bool:
        result = federation.run_command("status", "--json", "--timeout", "5s", site="site01", role="admin", check=False)
        status = json.loads(result.stdout or b"{}")
        return bool(status.get("durable_writes_ready") and not status["stripes"]["unconfirmed"])

    if not wait_until(is_ready, 150):
        raise RuntimeError("durable writes are not ready 150 s after core restore")


def add_and_remove_store(federation: Federation, site: str) -> None:
    """Follow "Remove a store" of the runbook for a new store2."""
    machine = federation.work_directory / "second-machine"
    machine.mkdir()
    federation.run_command(
        "site", "add-node", "store", "--name", "store2", "--host", federation.sites[site]["host"], "--port", 7502,
        "--allow-shared-device", "--config", machine / "store.toml",
        *(f"--metadata-disk={machine}/metadata{number}" for number in range(2)),
        *(f"--disk={machine}/disk{number}" for number in range(2)),
        site=site, role="admin",
    )  # fmt: skip

    def list_disk_ids() -> list[str]:
        return [disk["id"] for disk in federation.list_rows("disk", "list", site=site, role="admin") if disk["store"] == "store2"]

    with subprocess.Popen([federation.binary, "serve", "store", "--config", machine / "store.toml"], stderr=subprocess.DEVNULL) as store:
        try:
            if not wait_until(lambda: len(list_disk_ids()) == 2, 40):
                raise RuntimeError("store2 has not reported 2 disks after 40 s")
            for disk_id in list_disk_ids():
                federation.run_command("disk", "remove", disk_id, site=site, role="admin")
        finally:
            store.terminate()


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number >= 2)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:

        def list_stripe_sites() -> set[str]:
            return {fragment["site"] for fragment in federation.list_rows("stripe", "list", site="site01", role="admin")[0]["fragments"]}

        root = federation.write_files("survey", {"a": os.urandom(1000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (spare_site,) = NORTH_SITES - list_stripe_sites()
        add_and_remove_store(federation, spare_site)
        if not IS_CONTROL:
            backup_path = federation.work_directory / "metadata.backup"
            federation.run_command("core", "backup", backup_path, site="site02", role="admin")
            restore_backup(federation, backup_path, list(federation.sites))
            restore_id = federation.run_json("status", site="site01", role="admin")["restore"]["id"]
            for site in federation.sites:
                federation.run_command("stripe", "approve-release", restore_id, site=site, role="admin")

        failed_site = min(list_stripe_sites())
        federation.inject_fault("kill", f"{failed_site}-store")
        command = ("node", "declare-lost", "store")
        if not wait_until(lambda: federation.run_command(*command, site=failed_site, role="admin", check=False).returncode == 0, 60):
            raise RuntimeError(f"the store of {failed_site} cannot be declared lost after 60 s")
        is_repaired = wait_until(lambda: spare_site in list_stripe_sites(), 90)
        status = federation.run_command("status", site="site01", role="admin", check=False).stdout.decode()
        check_promise(is_repaired, f"the group of {failed_site} has not moved to {spare_site} after 90 s:\n{status}")


run_reproduction(run_scenario)
