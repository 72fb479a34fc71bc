"""P4, P137: a restore without a flag loses no confirmed copy.

A mistaken restore is undone. Later the operator follows the runbook, and restores the backup that a refusal names.
Trigger: the core took its own backup during the mistaken restore. With --control, it took none.
"""
import json
import os
import re
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup

SITE = "site05"


def run_scenario() -> None:
    with start_federation(5) as federation:
        config_path = federation.get_site_directory(SITE) / "config" / "core.toml"
        configuration = config_path.read_text()

        def reset_core(site: str) -> None:
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", federation.get_site_directory(site) / "config" / "core.toml")

        def has_rejoined() -> bool:
            result = federation.run_command("core", "status", "--json", "--timeout", "5s", check=False, site=SITE, role="admin")
            return result.returncode == 0 and all(group["voting"] and len(group["voters"]) == 5 for group in json.loads(result.stdout)["groups"])

        first_path = federation.work_directory / "first.backup"
        federation.run_command("core", "backup", first_path, site=SITE, role="admin")
        federation.inject_fault("partition", SITE)
        reset_core(SITE)
        federation.run_command("core", "restore", first_path, "--source-only", "--allow-data-loss", "--without-site", "site01,site02,site03,site04", "--config", config_path)
        config_path.write_text(configuration + ('' if IS_CONTROL else 'backup_interval = "3s"\n'))
        federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-core", "--timeout", "5s", check=False)
        time.sleep(10)
        undone_paths = sorted(federation.get_site_directory(SITE).glob("*/core/backups/*.backup"))
        assert IS_CONTROL or undone_paths
        reset_core(SITE)
        config_path.write_text(configuration)
        federation.inject_fault("heal")
        federation.inject_fault("start", f"{SITE}-core")
        assert wait_until(has_rejoined, 60)
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["durable_writes_ready"], 60)

        content = os.urandom(100_000)
        root = federation.write_files("data", {"a": content})
        federation.run_command("publish", root, "--name", "data", site="site01")
        federation.run_command("protect", "data:", site="site01")
        shutil.rmtree(root)
        time.sleep(10)
        backup_path = export_backup(federation, "current")
        time.sleep(2)
        for site in federation.sites:
            reset_core(site)

        result = federation.run_command("core", "restore", backup_path, "--config", config_path, check=False)
        if named := re.search(rb'later metadata is in the backup "([^"]+)"', result.stderr):
            print(result.stderr.decode())
            result = federation.run_command("core", "restore", named[1].decode(), "--config", config_path, check=False)
        assert result.returncode == 0, result.stderr
        if undone_paths:
            other_path = federation.get_site_directory("site04") / "config" / "core.toml"
            undone = federation.run_command("core", "restore", undone_paths[-1], "--config", other_path, check=False)
            federation.run_command("core", "reset", "--config", other_path)
        for site in federation.sites:
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-core", "--timeout", "2s", check=False)

        def is_readable() -> bool:
            return federation.run_command("cat", "data:a", "--snapshot", 1, "--timeout", "5s", site="site01", check=False).stdout == content

        check_promise(wait_until(is_readable, 60), "core restore exited with code 0 without a flag, and the confirmed copy is lost")
        if undone_paths:
            check_promise(b"undone" in undone.stderr, f"the restore of the undone history's backup exited with code {undone.returncode}: {undone.stderr!r}")


run_reproduction(run_scenario)
