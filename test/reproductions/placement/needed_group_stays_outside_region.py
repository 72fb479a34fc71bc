"""B30, P39: repair moves a group out of a site that is admitted again without the stripe's region.

A restore has recovered a stripe with a group at site06, which the backup lacks.
Trigger: two other stores of the stripe are down during the admission, and return afterwards. With --control, they stay up.
"""
import os
import re
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nretention_period = "1s"', get_site_settings) as federation:
        root = federation.write_files("survey", {"kept": os.urandom(300_000), "released": os.urandom(300_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("site", "set", "site04", "--pledge", 0, site="site04", role="admin")
        backup_path = export_backup(federation, "before")
        federation.run_command("sim", "add-site", "--dir", federation.sim_directory, "site06", "--region=valley", "--region=north")
        later_site, directory = federation.get_sites()["site06"], federation.get_site_directory("site06")
        federation.run_command("unprotect", "survey:released", site="site01")
        assert wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:released", site="site01"), 60)
        federation.run_command("compact", "survey", site="site01")
        shutil.rmtree(root)
        federation.inject_fault("kill", "site06-core")
        restore_backup(federation, backup_path, "--source-only", deletes_replicas=True)
        federation.inject_fault("kill", "site06")
        federation.run_command("core", "reset", "--config", directory / "config" / "core.toml")

        def has_fragments() -> bool:
            return any(directory.glob("*/fragments/*/*"))

        assert has_fragments()
        stopped_stores = [] if IS_CONTROL else ["site02-store", "site03-store"]
        for store in stopped_stores:
            federation.inject_fault("kill", store)
        # The other unreadable stripe has the released file.
        assert IS_CONTROL or wait_until(lambda: federation.run_json("status", site="site01", role="admin")["stripes"]["unreadable"] == 2, 60)
        token_path, host = federation.work_directory / "token", later_site["host"]
        token_path.write_bytes(federation.run_command("site", "invite", "site06", site="site01", role="admin").stdout)
        federation.run_command(
            "--profile", federation.work_directory / "admin", "site", "join", "--token-file", token_path, "--config-dir", directory / "config",
            "--host", host, "--metrics-address", f"{host}:7410", "--proxy", f"http://{host}:7390", "--no-proxy", host, "--link-mbit", 1000,
            "--region=valley", "--pledge", "1GB", "--allow-shared-device",
            *(f"--{'disk' if disk['holds'] == 'fragments' else 'metadata-disk'}={disk['path']}" for disk in later_site["disks"]))
        for site in federation.sites:
            if request := re.search(rb"site approve (\S+)", federation.run_command("site", "requests", site=site, role="admin").stdout):
                federation.run_command("site", "approve", request[1].decode(), site=site, role="admin")
        federation.inject_fault("start", "site06")
        assert wait_until(lambda: b"site06" in federation.run_command("site", "list", site="site01", role="admin").stdout, 30)
        time.sleep(3)
        for store in stopped_stores:
            federation.inject_fault("start", store)
        federation.run_command("site", "set", "site04", "--pledge", "1GB", site="site04", role="admin")

        check_promise(wait_until(lambda: not has_fragments(), 60), "site06 is outside north and has its fragments 60 s after site04 got room")
        federation.run_command("cat", "survey:kept", "--source", "durable", site="site01")


run_reproduction(run_scenario)
