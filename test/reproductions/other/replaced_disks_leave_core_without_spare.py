"""P147: after the loss of both metadata disks, the nodes find their keys on a fragment disk.

Trigger: `disk replace DISK_ID PATH --config` has replaced each fragment disk while the nodes ran. With --control, the
nodes restart once after the replacements.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

# Three of the nodes' checks of their state directories.
REPAIR_DELAY_SECONDS = 15
SITE = "site03"


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        site_directory = federation.get_site_directory(SITE)
        for disk in federation.sites[SITE]["disks"]:
            if disk["holds"] == "fragments":
                arguments = ["disk", "replace", disk["id"], disk["path"] + "-new", "--config", site_directory / "config/store.toml"]
                federation.run_command(*arguments, site=SITE, role="admin")
                (site_directory / disk["path"]).rename(federation.work_directory / f"unmounted-{disk['id']}")
        if IS_CONTROL:
            federation.inject_fault("kill", SITE)
            federation.inject_fault("start", SITE)
        time.sleep(REPAIR_DELAY_SECONDS)
        warnings = [warning["kind"] for warning in federation.run_json("status", site=SITE, role="admin")["warnings"]]

        federation.inject_fault("kill", SITE)
        for disk_id in ("metadata1", "metadata2"):
            federation.inject_fault("wipe-disk", SITE, disk_id)
        federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", SITE, check=False)
        time.sleep(5)
        last_lines = {role: federation.read_log(f"{SITE}-{role}").splitlines()[-1] for role in ("gateway", "core", "store")}
        failures = {role: line[-80:] for role, line in last_lines.items() if line.startswith("fedstore:")}
        check_promise(not failures, f"status had the warnings {warnings}, and these nodes do not start: {failures}")


run_reproduction(run_scenario)
