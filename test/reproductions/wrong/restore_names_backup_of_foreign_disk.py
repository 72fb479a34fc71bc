"""P137, G1: `core restore` compares its backup only with those of its own federation.

Trigger: another federation's metadata disk, with a backup at higher log indexes, is mounted at a running core in place of its own.
With --control, that path stays absent.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(2) as federation, start_federation(1) as other:
        for number in range(100):
            other.run_command("project", "create", f"project{number}", site="site01")
        foreign_disk, mount_point = other.get_site_directory("site01") / "metadata2", federation.get_site_directory("site01") / "metadata2"
        (foreign_disk / "core/backups").mkdir(exist_ok=True)
        other.run_command("core", "backup", foreign_disk / "core/backups/9-20260101T000000Z.backup", site="site01", role="admin")
        other.inject_fault("kill", "site01")
        mount_point.rename(federation.work_directory / "own-disk")
        time.sleep(12)
        if not IS_CONTROL:
            foreign_disk.rename(mount_point)
        federation.inject_fault("kill", "site02-core")
        time.sleep(7)
        backup_path, config_path = federation.work_directory / "newest.backup", federation.get_site_directory("site02") / "config/core.toml"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site="site01", role="admin")
        federation.run_command("core", "reset", "--config", config_path)
        result = federation.run_command("core", "restore", backup_path, "--config", config_path, check=False)
        check_promise(result.returncode == 0, f"the restore of the newest backup exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
