"""P141, P66: after a restore, a running agent excludes again the files that its owner excluded after the backup.

The federation was restored once before, and no replica survives. Trigger: the same `publish` also removed another
exclusion. With --control, it only added one.
"""
import json
import shutil
from pathlib import Path

from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation, wait_until


def export_backup(federation: Federation, name: str) -> Path:
    backup_path = federation.work_directory / f"{name}.backup"
    federation.run_command("core", "backup", backup_path, site="site02", role="admin")
    return backup_path


def restore_backup(federation: Federation, backup_path: Path) -> None:
    config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
    for site in federation.sites:
        federation.inject_fault("kill", f"{site}-core")
    for config_path in config_paths.values():
        federation.run_command("core", "reset", "--config", config_path)
    for replica_path in list(federation.sim_directory.glob("sites/*/*/core/raft.reset-*")):
        shutil.rmtree(replica_path)
    has_flags = b"--allow-data-loss" in federation.run_command("core", "restore", "--help").stdout
    flags = ["--allow-data-loss"] if has_flags else []
    federation.run_command("core", "restore", backup_path, *flags, "--config", config_paths["site02"])
    for site in federation.sites:
        federation.inject_fault("start", f"{site}-core")

    def is_ready() -> bool:
        result = federation.run_command("status", "--json", "--timeout", "5s", site="site01", role="admin", check=False)
        return bool(json.loads(result.stdout or b"{}").get("durable_writes_ready"))

    if not wait_until(is_ready, 90):
        raise RuntimeError("durable writes are not ready 90 s after core restore")


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"notes": b"notes", "raw/scan": b"scan", "secret": b"password"})
        federation.run_command("publish", root, "--name", "survey", "--exclude", "raw", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        restore_backup(federation, export_backup(federation, "first"))
        federation.run_command("publish", root, "--name", "survey", site="site01")
        backup_path = export_backup(federation, "second")
        flags = [] if IS_CONTROL else ["--remove-exclude", "raw"]
        federation.run_command("publish", root, "--name", "survey", "--exclude", "secret", *flags, site="site01")

        def is_secret_served() -> bool:
            result = federation.run_command("cat", "study:survey/secret", "--timeout", "20s", site="site03", check=False)
            return result.stdout == b"password"

        federation.run_command("grant", "study", "researcher@site03", site="site01")
        federation.run_command("cat", "study:survey/notes", site="site03")
        assert not is_secret_served(), "the excluded file is served before the restore"

        restore_backup(federation, backup_path)
        federation.run_command("grant", "study", "researcher@site03", site="site01")
        wait_until(lambda: False, 25)  # The agent repeats its registrations.
        federation.run_command("cat", "study:survey/notes", site="site03")
        check_promise(not is_secret_served(), "25 s after the restore, the agent serves the excluded file to a member")


run_reproduction(run_scenario)
