"""P141: after a restore, running agents publish again what the index lost, and `protect` never succeeds without it.

Trigger: `publish --remove-exclude` between the backup and the restore. With --control, the directory is
created after the backup and was never excluded.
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


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"notes": b"notes"})
        federation.run_command("publish", root, "--name", "survey", *([] if IS_CONTROL else ["--exclude", "raw"]), site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = federation.work_directory / "metadata.backup"
        federation.run_command("core", "backup", backup_path, site="site02", role="admin")
        content = os.urandom(100_000)
        federation.write_files("survey", {"raw/scan": content})
        federation.run_command("publish", root, "--name", "survey", *([] if IS_CONTROL else ["--remove-exclude", "raw"]), site="site01")
        snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]
        federation.run_command("cat", "survey:raw/scan", "--snapshot", snapshot_id, site="site01")

        restore_backup(federation, backup_path, list(federation.sites))

        # Step 7 of the runbook. A refusal is accepted.
        result = federation.run_command("protect", "survey:", "--json", site="site01", check=IS_CONTROL)
        print(f"protect exited with code {result.returncode}: {result.stdout + result.stderr!r}")
        if result.returncode == 0:
            snapshot_id = json.loads(result.stdout)["snapshot_id"]
            read = federation.run_command("cat", "survey:raw/scan", "--snapshot", snapshot_id, site="site01", check=False)
            check_promise(read.stdout == content, f"protect exited with code 0, but its snapshot lacks raw/scan: {read.stderr!r}")


run_reproduction(run_scenario)
