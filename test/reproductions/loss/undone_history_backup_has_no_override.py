"""P4, P137: a backup with confirmed copies, whose fragments all exist, can be restored with some flag.

The cores of four of seven voters hang, and the five other sites restore. A file is saved, and a backup is exported.
Trigger: the old cores return, and the restored cores are reset, so that they join the old history. With --control, the old cores do not return.
"""
import os
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(9) as federation:
        def reset_cores(sites: list[str]) -> Path:
            config_paths = [federation.get_site_directory(site) / "config/core.toml" for site in sites]
            for site in sites:
                federation.inject_fault("kill", f"{site}-core")
            for config_path in config_paths:
                federation.run_command("core", "reset", "--config", config_path)
            return config_paths[0]

        def start_cores(sites: list[str]) -> None:
            for site in sites:
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-core", "--timeout", "2s", check=False)

        time.sleep(10)
        old_sites = federation.run_json("status", site="site01", role="admin")["voters"][:4]
        restored_sites = sorted(set(federation.sites) - set(old_sites))
        owner_site = restored_sites[0]
        root = federation.write_files("survey", {"a": b"first"})
        federation.run_command("publish", root, "--name", "survey", site=owner_site)
        first_path, second_path = (federation.work_directory / name for name in ("first.backup", "second.backup"))
        federation.run_command("core", "backup", first_path, site=owner_site, role="admin")
        for site in old_sites:
            federation.inject_fault("pause", f"{site}-core")
        flags = ("--source-only", "--allow-data-loss")
        federation.run_command("core", "restore", first_path, "--config", reset_cores(restored_sites), *flags)
        start_cores(restored_sites)
        time.sleep(15)
        content = os.urandom(100_000)
        federation.write_files("survey", {"b": content})
        federation.run_command("protect", "survey:", site=owner_site)
        shutil.rmtree(root)
        federation.run_command("core", "backup", second_path, site=owner_site, role="admin")

        if not IS_CONTROL:
            reset_cores(restored_sites)
            for site in old_sites:
                federation.inject_fault("resume", f"{site}-core")
            start_cores(restored_sites)
            time.sleep(25)
            assert any(federation.sim_directory.rglob("abandoned-history*")), "no node has left the restored history"
        result = federation.run_command("core", "restore", second_path, "--config", reset_cores(restored_sites + old_sites), *flags, check=False)
        check_promise(result.returncode == 0, f"with both flags, the restore of the only backup with the copy exits {result.returncode}: {result.stderr!r}")
        start_cores(restored_sites + old_sites)
        read_command = ("cat", "survey:b", "--source", "durable", "--timeout", "5s")
        wait_until(lambda: federation.run_command(*read_command, site=owner_site, check=False).stdout == content, 30)
        result = federation.run_command(*read_command, site=owner_site, check=False)
        check_promise(result.stdout == content, f"the copy is unreadable after the restore: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
