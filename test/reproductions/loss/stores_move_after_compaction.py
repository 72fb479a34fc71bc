"""G3, P137: a file that was saved before the last `core backup` is readable after the restore of that backup.

A compaction merges two stripes after the backup. Two sites are destroyed, and every replica is lost.
Trigger: the stores of two other sites have changed their address since the compaction.
With --control, before the backup.
"""
import os
import re
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def start_process(name: str) -> None:
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", name, "--timeout", "2s", check=False)

        content = os.urandom(300_000)
        root = federation.write_files("survey", {"first": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.write_files("survey", {"second": os.urandom(300_000)})
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("compact", "survey", site="site01")
        addresses = []
        for site in ("site02", "site03"):
            federation.inject_fault("kill", f"{site}-store")
            config_path = federation.get_site_directory(site) / "config" / "store.toml"
            config_path.write_text(re.sub(r"(?m)^((?:listen|advertise)_address = .*):\d+", r"\1:7602", config_path.read_text()))
            start_process(f"{site}-store")
            addresses.append(f"store@{site}=" + re.findall(r"[\d.]+:7602", config_path.read_text())[-1])
        time.sleep(8)
        federation.run_command("fsck", site="site01", role="admin")
        if IS_CONTROL:
            backup_path = export_backup(federation, "after")
        shutil.rmtree(root)

        for site in ("site04", "site05"):
            federation.inject_fault("destroy", site)
        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in ("site01", "site02", "site03")}
        for site, config_path in config_paths.items():
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", config_path)
        for pattern in ("raft.reset-*", "backups"):
            for path in list(federation.sim_directory.glob(f"sites/*/*/core/{pattern}")):
                shutil.rmtree(path)
        arguments = ("core", "restore", backup_path, "--config", config_paths["site02"], "--without-site", "site04,site05")
        result = federation.run_command(*arguments, check=False)
        print(f"core restore: exit code {result.returncode}: {result.stderr.decode()}")
        if result.returncode:
            # Gateways answer for their stopped cores only with --allow-data-loss.
            federation.run_command(*arguments, "--source-only", "--allow-data-loss", "--store-address", ",".join(addresses))
        for site in config_paths:
            start_process(f"{site}-core")
        time.sleep(20)
        result = federation.run_command("cat", "survey:first", "--snapshot", 1, "--timeout", "20s", site="site01", check=False)
        check_promise(result.stdout == content, f"cat exited {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
