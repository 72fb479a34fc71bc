"""P24, B23: a snapshot ID that version 3 has given out never names another tree, also after a restore.

The backup is the upgrade runbook's, of version 2. Trigger: a `protect` is retrying while the cores start, and commits
before version 3 is active again. With --control, it begins after that. FEDSTORE_V2_BINARY names the binary of cbb6760.
"""
import json
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(site_count=7, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        def wait_for_activation() -> None:
            assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 4, 60)

        federation.run_command("publish", federation.write_files("survey", {"a": b"first"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before-upgrade")
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        for site in federation.sites:
            federation.inject_fault("kill", site)
            federation.inject_fault("start", site)
        wait_for_activation()
        federation.write_files("survey", {"a": b"second"})
        snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]

        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        federation.run_command(
            "core", "restore", backup_path, "--config", config_paths["site02"], "--source-only", "--allow-data-loss")
        federation.write_files("survey", {"a": b"third"})
        protect = None if IS_CONTROL else federation.start_command("protect", "survey:", "--json", site="site01")
        for site in sorted(federation.sites, key=lambda name: name == "site02"):
            federation.inject_fault("start", f"{site}-core")
        wait_for_activation()
        protect = protect or federation.start_command("protect", "survey:", "--json", site="site01")
        # A protect that precedes the confirmation is refused.
        output = protect.communicate()[0] or federation.run_command("protect", "survey:", "--json", site="site01").stdout
        later_snapshot_id = json.loads(output)["snapshot_id"]

        result = federation.run_command("cat", "survey:a", "--snapshot", snapshot_id, site="site01", check=False)
        check_promise(
            result.returncode != 0 or result.stdout == b"second",
            f"snapshot {snapshot_id} had b'second', and now returns {result.stdout!r}; the later protect got ID {later_snapshot_id}")


run_reproduction(run_scenario)
