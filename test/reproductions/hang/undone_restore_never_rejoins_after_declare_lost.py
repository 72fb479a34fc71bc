"""P133, P142, B8: "If the restore was a mistake, reset the cores that follow it"; their sites then return by themselves.

site05 is partitioned, concludes that the others are gone, and restores. After the partition, its core is reset.
Trigger: it has also declared the other sites lost. With --grace, their grace period has ended instead.
With --control, neither has happened.
"""
import os
import sys
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site05"
OTHER_SITES = ["site01", "site02", "site03", "site04"]
USES_GRACE_PERIOD = "--grace" in sys.argv


def run_scenario() -> None:
    with start_federation(5, settings=f'round_trip_ms = 4\nrepair_grace_period = "{"20s" if USES_GRACE_PERIOD else "24h"}"') as federation:
        config_path = federation.get_site_directory(SITE) / "config" / "core.toml"
        administrator: dict[str, Any] = {"site": SITE, "role": "admin"}

        def reset_core() -> None:
            federation.inject_fault("kill", f"{SITE}-core")
            federation.run_command("core", "reset", "--config", config_path)

        def start_core() -> None:
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-core", "--timeout", "5s", check=False)

        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        federation.run_command("publish", federation.write_files("data", {"a": os.urandom(1000)}), "--name", "data", site="site01")
        backup_path = federation.work_directory / "metadata.backup"
        federation.inject_fault("partition", SITE)
        federation.run_command("core", "backup", backup_path, "--allow-stale", **administrator)
        reset_core()
        federation.run_command("core", "restore", backup_path, "--allow-data-loss", "--without-site", ",".join(OTHER_SITES), "--config", config_path)
        start_core()
        if not IS_CONTROL and not USES_GRACE_PERIOD:
            for site in OTHER_SITES:
                federation.run_command("site", "declare-lost", site, **administrator)
        time.sleep(45 if USES_GRACE_PERIOD else 15)
        federation.inject_fault("heal")
        time.sleep(10)
        print("warnings before the reset:", sorted({warning["kind"] for warning in get_status()["warnings"]}))
        reset_core()
        start_core()
        wait_until(lambda: get_status()["durable_writes_ready"], 75)
        result = federation.run_command("protect", "data:", "--timeout", "10s", site="site01", check=False)
        state = next(site["state"] for site in get_status()["sites"] if site["name"] == SITE)
        check_promise(
            state == "up" and result.returncode == 0,
            f"75 s after its reset, {SITE} is {state}, and protect at site01 exits {result.returncode}; "
            f"its core logs {federation.read_log(f'{SITE}-core').splitlines()[-1][:300]}")


run_reproduction(run_scenario)
