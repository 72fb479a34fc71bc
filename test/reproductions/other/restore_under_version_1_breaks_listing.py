"""P152, P137: until the last node is upgraded all formats stay old, so sites of 35c7da3 serve after a restore.

site01 and site02 are upgraded, and version 1 is active. site02 restores a backup, and every replica survives.
Trigger: after the backup, a project got a new version of a symbolic link. With --control, the link stays.
"""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup

UPGRADED_SITES = ("site01", "site02")


def run_scenario() -> None:
    with start_federation(5, binary=os.environ["FEDSTORE_PREVIOUS_BINARY"]) as federation:
        def select_release(site: str) -> None:
            federation.binary = Path(os.environ["FEDSTORE_BINARY" if site in UPGRADED_SITES else "FEDSTORE_PREVIOUS_BINARY"])

        for site in UPGRADED_SITES:
            select_release(site)
            federation.inject_fault("kill", site)
            federation.inject_fault("start", site)
        select_release("site05")
        root = federation.write_files("survey", {"a": b"first", "b": b"second"})

        def add_link(target: str) -> None:
            (root / "latest").unlink(missing_ok=True)
            (root / "latest").symlink_to(target)
            federation.run_command("publish", root, "--name", "survey", site="site05")
            federation.run_command("project", "add", "study", "survey:", site="site05")

        federation.run_command("project", "create", "study", site="site05")
        add_link("a")
        backup_path = export_backup(federation, "mixed")
        add_link("a" if IS_CONTROL else "b")

        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for site in federation.sites:
            select_release(site)
            federation.run_command("core", "reset", "--config", config_paths[site])
        select_release("site02")
        federation.run_command(
            "core", "restore", backup_path, "--config", config_paths["site02"], "--without-site", "site03,site04,site05",
            "--allow-data-loss")
        for site in federation.sites:
            select_release(site)
            federation.inject_fault("start", f"{site}-core")
        time.sleep(8)
        result = federation.run_command("fetch", "study:", federation.create_output_directory(), site="site05", check=False)
        check_promise(result.returncode == 0, f"fetch at a site of 35c7da3 exits {result.returncode}: {result.stderr[-200:]!r}")


run_reproduction(run_scenario)
