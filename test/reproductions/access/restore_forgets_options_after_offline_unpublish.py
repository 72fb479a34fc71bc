"""P66, P46, P141: exclusions and the region of a collection outlive `unpublish` and a restore, since its agent knows them.

The backup has the collection. It then gets --exclude and --region, and is unpublished. No replica survives.
Trigger: the agent is stopped before the `unpublish`. With --control, it is stopped after it.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(5, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"a": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("publish", root, "--name", "survey", "--exclude", "patients", "--region", "north", site="site01")
        federation.write_files("survey", {"patients/names": b"secret"})
        if not IS_CONTROL:
            federation.inject_fault("kill", "site01-agent")
        federation.run_command("unpublish", "survey", site="site01")
        time.sleep(3)
        if IS_CONTROL:
            federation.inject_fault("kill", "site01-agent")
        restore_backup(federation, backup_path, deletes_replicas=True)
        federation.inject_fault("start", "site01-agent")
        time.sleep(5)

        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        region = federation.run_json("stat", "survey:a", site="site01")["region"]
        excluded = federation.run_command("cat", "survey:patients/names", site="site01", check=False).stdout
        check_promise(region == "north" and not excluded, f"the copy has region {region!r}, and cat of the excluded file returns {excluded!r}")


run_reproduction(run_scenario)
