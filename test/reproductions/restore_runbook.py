"""The steps of the runbook "The core has no majority", for reproductions."""
import json
import shutil
import time
from pathlib import Path

from harness import Federation, wait_until


def export_backup(federation: Federation, name: str) -> Path:
    backup_path = federation.work_directory / f"{name}.backup"
    federation.run_command("core", "backup", backup_path, site="site02", role="admin")
    return backup_path


def restart_from_backup(federation: Federation, backup_path: Path, *flags: str, deletes_replicas: bool = False) -> None:
    config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
    for site in federation.sites:
        federation.inject_fault("kill", f"{site}-core")
    for config_path in config_paths.values():
        federation.run_command("core", "reset", "--config", config_path)
    if deletes_replicas:
        for replica_path in list(federation.sim_directory.glob("sites/*/*/core/raft.reset-*")):
            shutil.rmtree(replica_path)
    federation.run_command("core", "restore", backup_path, "--config", config_paths["site02"], "--allow-data-loss", *flags)
    for site in federation.sites:
        federation.inject_fault("start", f"{site}-core")


def restore_with_replicas(federation: Federation, backup_path: Path) -> None:
    """Restore backup_path once every replica is current."""
    time.sleep(3)
    restart_from_backup(federation, backup_path)
    time.sleep(10)


def restore_backup(federation: Federation, backup_path: Path, *flags: str, deletes_replicas: bool = False) -> None:
    """Restore backup_path past every refusal. With deletes_replicas, no site's metadata survives."""
    restart_from_backup(federation, backup_path, *flags, deletes_replicas=deletes_replicas)

    def is_ready() -> bool:
        result = federation.run_command("status", "--json", "--timeout", "5s", site="site01", role="admin", check=False)
        status = json.loads(result.stdout) if result.returncode == 0 else {}
        return bool(status.get("durable_writes_ready") and not status["stripes"]["unconfirmed"])

    if not wait_until(is_ready, 90):
        raise RuntimeError("durable writes are not ready 90 s after core restore")
