"""P137: after the runbook's `core restore`, the backup's copies are readable even if their fragments have moved.

Trigger: the backup is the one that the runbook takes before an upgrade from 35c7da3, and a site is gone at the restore.
With --control, the backup follows the upgrade.
"""
import os
import shutil
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(7, get_site_settings=lambda _: "disk_count = 2", binary=os.environ["FEDSTORE_PREVIOUS_BINARY"]) as federation:
        content = os.urandom(2_000_000)
        root = federation.write_files("survey", {"a": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = federation.work_directory / "metadata.backup"
        if not IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site01", role="admin")
        federation.run_command("sim", "down", "--dir", federation.sim_directory)
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.run_command("sim", "up", "--dir", federation.sim_directory)
        if not wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] > 1, 60):
            raise RuntimeError("federation version 1 is active 60 s after the upgrade")
        if IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site01", role="admin")
        shutil.rmtree(root)

        def get_config_path(site: str, role: str) -> Path:
            return federation.get_site_directory(site) / "config" / f"{role}.toml"

        holders = sorted({path.parents[3].name for path in federation.sim_directory.glob("sites/*/disk*/fragments/*/*")})
        for site in holders[:2]:
            for disk in federation.list_rows("disk", "list", site=site, role="admin"):
                federation.run_command(
                    "disk", "replace", disk["id"], disk["path"] + "-new", "--config", get_config_path(site, "store"), site=site, role="admin")
        federation.inject_fault("destroy", holders[-1])
        survivors = sorted(set(federation.sites) - {holders[-1]})
        for site in survivors:
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", get_config_path(site, "core"))
        federation.run_command("core", "restore", backup_path, "--without-site", holders[-1], "--config", get_config_path("site01", "core"))
        for site in survivors:
            federation.inject_fault("start", f"{site}-core")
        errors: list[bytes] = []

        def is_readable() -> bool:
            result = federation.run_command("cat", "survey:a", "--timeout", "10s", site="site01", check=False)
            errors.append(result.stderr)
            return result.returncode == 0 and result.stdout == content

        was_read = wait_until(is_readable, 70, 2)
        status = federation.run_json("status", site="site01", role="admin")
        check_promise(
            was_read,
            f"70 s after the restore, version {status['federation_version']} is active, stripes are {status['stripes']}, "
            f"durable_writes_ready is {status['durable_writes_ready']}, and cat says {errors[-1][:300]!r}")


run_reproduction(run_scenario)
