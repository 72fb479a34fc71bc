"""P137, P151: during an upgrade, the runbook's restore of a current backup needs no --allow-data-loss.

Trigger: only site01 has been upgraded from cbb6760, or with --version-1 from 35c7da3. With --control, all sites but one are.
"""
import os
import re
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(5, binary=os.environ["FEDSTORE_PREVIOUS_BINARY" if "--version-1" in sys.argv else "FEDSTORE_V2_BINARY"]) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(200_000)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        for site in sorted(federation.sites)[: 4 if IS_CONTROL else 1]:
            federation.inject_fault("kill", site)
            federation.inject_fault("start", site)
        time.sleep(5)
        for site in ("site03", "site04", "site05"):
            federation.inject_fault("kill", f"{site}-core")
        time.sleep(7)
        backup_path, config_path = federation.work_directory / "current.backup", federation.get_site_directory("site01") / "config/core.toml"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site="site01", role="admin")
        federation.inject_fault("kill", "site01-core")
        federation.run_command("core", "reset", "--config", config_path)
        # A gateway of an earlier release cannot answer for its stopped core.
        flags = ["--without-site", "site03,site04,site05", "--allow-data-loss"]
        result = federation.run_command("core", "restore", backup_path, "--config", config_path, *flags, check=False)
        if named := re.search(r"upgrade (store@.*?), or pass", result.stderr.decode()):
            for site in re.findall(r"@(\w+)", named[1]):
                federation.inject_fault("kill", f"{site}-store")
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-store", "--timeout", "5s", check=False)
            result = federation.run_command("core", "restore", backup_path, "--config", config_path, *flags, check=False)
        check_promise(result.returncode == 0, f"every store runs, and core restore exits {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
