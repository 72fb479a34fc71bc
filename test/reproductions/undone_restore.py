"""A mistaken restore that is undone as the runbook says, for reproductions."""
import json
import os
import time
from typing import Any

from harness import IS_CONTROL, check_promise, start_federation, wait_until


def check_undone_restore(site_count: int) -> None:
    """All sites but four voters restore by mistake and, unless --control is given, reshare the key."""
    with start_federation(site_count) as federation:
        def get_status(site: str) -> Any:
            result = federation.run_command("status", "--json", "--timeout", "5s", site=site, role="admin", check=False)
            return json.loads(result.stdout) if result.returncode == 0 else {}

        def get_config_path(site: str) -> object:
            return federation.get_site_directory(site) / "config" / "core.toml"

        def reset_cores() -> None:
            for site in minority:
                federation.inject_fault("kill", f"{site}-core")
                federation.run_command("core", "reset", "--config", get_config_path(site))

        def start_cores() -> None:
            for site in minority:
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-core", "--timeout", "5s", check=False)

        time.sleep(10)
        voters = get_status("site01")["voters"]
        majority = voters[:4]
        minority, owner_site = sorted(set(federation.sites) - set(majority)), majority[0]
        root = federation.write_files("data", {"a": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "data", site=owner_site)
        federation.run_command("protect", "data:", site=owner_site)

        federation.inject_fault("partition", ",".join(minority))
        backup_path = federation.work_directory / "metadata.backup"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site=minority[0], role="admin")
        reset_cores()
        federation.run_command("core", "restore", backup_path, "--allow-data-loss", "--without-site", ",".join(majority), "--config", get_config_path(minority[0]))
        start_cores()
        if not IS_CONTROL:
            for site in majority:
                federation.run_command("site", "declare-lost", site, site=minority[0], role="admin")
        time.sleep(20)
        print("mistaken history: key_epoch", get_status(minority[0]).get("key_epoch"))

        federation.inject_fault("heal")
        reset_cores()
        start_cores()
        time.sleep(20)
        for site in minority:  # Not in the runbook; it rules out state in memory.
            federation.inject_fault("kill", site)
            federation.inject_fault("start", site)
        wait_until(lambda: get_status(owner_site).get("durable_writes_ready"), 60)
        federation.write_files("data", {"b": os.urandom(100_000)})
        result = federation.run_command("protect", "data:", "--timeout", "15s", site=owner_site, check=False)
        print(federation.run_command("status", site=owner_site, role="admin").stdout.decode())
        holders = get_status(owner_site).get("key_holders")
        check_promise(result.returncode == 0, f"after the restore was undone, protect exits {result.returncode}: {result.stderr[-300:]!r}; key_holders is {holders}")
        result = federation.run_command("cat", "data:a", "--snapshot", 1, site=owner_site, check=False)
        check_promise(result.stdout == (root / "a").read_bytes(), f"cat exits {result.returncode}: {result.stderr[-300:]!r}")
