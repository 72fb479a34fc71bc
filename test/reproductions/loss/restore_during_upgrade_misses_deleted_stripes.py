"""P137, P4: `core restore` without a flag loses no copy that its backup has.

Only site01 has been upgraded from cbb6760. A narrowing replaces and deletes a stripe, and then all cores fail.
site01 restarts, and restores its own replica as the runbook says. Every store and gateway runs.
Trigger: the core and gateway of site01 failed a few seconds before the others. With --control, they failed with them.
"""
import os
import re
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (2 <= number <= 5)}"


def run_scenario() -> None:
    with start_federation(7, get_site_settings=get_site_settings, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        def kill_upgraded_nodes() -> None:
            federation.inject_fault("kill", "site01-gateway")
            federation.inject_fault("kill", "site01-core")

        federation.run_command("site", "set", "site01", "--pledge", 0, site="site01", role="admin")  # Only stores of cbb6760 get groups.
        content = os.urandom(200_000)
        root = federation.write_files("survey", {"a": content})
        federation.run_command("publish", root, "--name", "survey", site="site02")
        federation.run_command("protect", "survey:", site="site02")
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.inject_fault("kill", "site01")
        federation.inject_fault("start", "site01")
        time.sleep(15)

        start_time = time.monotonic()
        if not IS_CONTROL:
            kill_upgraded_nodes()
        federation.run_command("protect", "survey:", "--region", "north", site="site02")
        other_sites = sorted(federation.sites)[1:]
        for site in other_sites:
            federation.inject_fault("kill", f"{site}-core")
        print(f"all cores have failed after {time.monotonic() - start_time:.1f} s")
        if IS_CONTROL:
            kill_upgraded_nodes()
        shutil.rmtree(root)

        for node in ("site01-core", "site01-gateway"):
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", node, "--timeout", "3s", check=False)
        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        backup_path = federation.work_directory / "surviving.backup"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site="site01", role="admin")
        federation.inject_fault("kill", "site01-core")
        federation.run_command("core", "reset", "--config", config_paths["site01"])
        result = federation.run_command("core", "restore", backup_path, "--config", config_paths["site01"], check=False)
        if named := re.search(rb'has later copies: restore "([^"]+)"', result.stderr):
            result = federation.run_command("core", "restore", named[1].decode(), "--config", config_paths["site01"], check=False)
        print(f"core restore exited with code {result.returncode}: {result.stderr!r}")
        if result.returncode:
            return
        federation.inject_fault("start", "site01-core")
        federation.binary = Path(os.environ["FEDSTORE_V2_BINARY"])
        for site in other_sites:
            federation.run_command("core", "reset", "--config", config_paths[site])
            federation.inject_fault("start", f"{site}-core")
        read_command = ("cat", "survey:a", "--snapshot", 1, "--timeout", "5s")
        wait_until(lambda: federation.run_command(*read_command, site="site02", check=False).stdout == content, 30)
        result = federation.run_command(*read_command, site="site02", check=False)
        check_promise(result.stdout == content, f"core restore exited 0 without a flag, and the backup's copy is unreadable: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
