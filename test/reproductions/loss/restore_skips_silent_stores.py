"""P137: after a `core restore` that exits 0 without --allow-data-loss, the backup's copies are readable.

Trigger: the stores that have deleted a stripe of the backup are stopped during the restore. With --control, they run.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "1s"') as federation:
        root = federation.write_files("survey", {"table": os.urandom(300_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        fragment_paths = list(federation.sim_directory.glob("sites/**/fragments/*/*"))
        backup_path = export_backup(federation, "before")
        federation.run_command("unprotect", "survey:", site="site01")
        if not fragment_paths or not wait_until(lambda: not any(path.exists() for path in fragment_paths), 90):
            raise RuntimeError(f"the {len(fragment_paths)} fragments are not deleted after 90 s")
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        if not IS_CONTROL:
            for site in federation.sites:
                federation.inject_fault("kill", f"{site}-store")
        config_path = federation.get_site_directory("site02") / "config/core.toml"
        federation.run_command("core", "reset", "--config", config_path)
        result = federation.run_command("core", "restore", backup_path, "--config", config_path, "--source-only", check=False)
        check_promise(result.returncode != 0, "core restore accepted a backup whose stripe is deleted")
        if b"store@" not in result.stderr:
            raise RuntimeError(f"the refusal names no store: {result.stderr!r}")


run_reproduction(run_scenario)
