"""P17: after a restore, a disk gives no margin until it is reconciled.

The copy of the backup is released and deleted after the upgrade. The stores are paused, so none has reported since the restore.
Trigger: the backup is the one that the runbook takes before an upgrade from 35c7da3. With --control, it follows the upgrade.
"""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nretention_period = "2s"', binary=os.environ["FEDSTORE_PREVIOUS_BINARY"]) as federation:
        content = os.urandom(200_000)
        root = federation.write_files("survey", {"a": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before-upgrade")
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        for site in federation.sites:
            federation.inject_fault("kill", site)
            federation.inject_fault("start", site)
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 4, 60)
        time.sleep(8)
        if IS_CONTROL:
            backup_path = export_backup(federation, "after-upgrade")

        def list_fragments() -> list[Path]:
            return list(federation.sim_directory.glob("sites/*/disk*/fragments/*/*"))

        federation.run_command("unprotect", "survey:", site="site01")
        assert wait_until(lambda: not list_fragments(), 60)
        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        federation.run_command("core", "restore", backup_path, "--config", config_paths["site02"], "--source-only", "--allow-data-loss")
        for site in federation.sites:
            federation.inject_fault("pause", f"{site}-store")
        for site in sorted(federation.sites, key=lambda name: name == "site02"):
            federation.inject_fault("start", f"{site}-core")
        stripe_counts = federation.run_json("status", "--timeout", "5s", site="site02", role="admin")["stripes"]
        check_promise(stripe_counts["unconfirmed"], f"with {len(list_fragments())} fragments on the disks, status shows {stripe_counts}")


run_reproduction(run_scenario)
