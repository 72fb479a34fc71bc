"""P137, P141, P40: after a restore, the owner can protect a collection again.

Trigger: two directories with one equal file get unrelated regions, the second after the backup.
With --control, the two files differ.
"""
import json
import os
from pathlib import Path

from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation, wait_until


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


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 2)}"


def run_scenario() -> None:
    with start_federation(site_count=5, get_site_settings=get_site_settings) as federation:
        files = {"n/LICENSE": b"CC-BY", "e/LICENSE": b"CC0" if IS_CONTROL else b"CC-BY", "public/a": os.urandom(1000)}
        federation.run_command("publish", federation.write_files("survey", files), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("protect", "survey:n", "--region", "north", site="site01")
        backup_path = federation.work_directory / "metadata.backup"
        federation.run_command("core", "backup", backup_path, site="site02", role="admin")
        federation.run_command("protect", "survey:e", "--region", "east", site="site01")
        restore_backup(federation, backup_path, list(federation.sites))
        restore_id = federation.run_json("status", site="site01", role="admin")["restore"]["id"]
        for site in federation.sites:
            federation.run_command("stripe", "approve-release", restore_id, site=site, role="admin")

        federation.write_files("survey", {"public/b": os.urandom(1000)})
        for arguments in (["survey:e", "--region", "east"], ["survey:"], ["survey:public"]):
            result = federation.run_command("protect", *arguments, site="site01", check=False)
            print(f"protect {arguments} exited with code {result.returncode}: {result.stderr!r}")
        check_promise(result.returncode == 0, f"protect of an unrestricted directory exited with code {result.returncode}")


run_reproduction(run_scenario)
