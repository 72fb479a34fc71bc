"""P147, P143, G3: after a metadata disk fails, the core copies its metadata to a fragment disk that was added while it ran.

A single site replaces each fragment disk at a new path. Its two metadata disks then fail, 20 s apart.
Trigger: the core has run since before the replacements. With --control, it restarts once after them.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site01"
# This exceeds the delay before the core uses a spare.
FAILURE_INTERVAL_SECONDS = 20


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        directory = federation.get_site_directory(SITE)
        federation.run_command("project", "create", "study", site=SITE)
        for disk in federation.sites[SITE]["disks"]:
            if disk["holds"] == "fragments":
                arguments = ["disk", "replace", disk["id"], disk["path"] + "-new", "--config", directory / "config/store.toml"]
                federation.run_command(*arguments, site=SITE, role="admin")
                (directory / disk["path"]).rename(federation.work_directory / f"unmounted-{disk['id']}")
        if IS_CONTROL:
            federation.inject_fault("kill", f"{SITE}-core")
            federation.inject_fault("start", f"{SITE}-core")
        time.sleep(10)

        for name in ("metadata1", "metadata2"):
            federation.inject_fault("wipe-disk", SITE, name)
            (directory / name).rename(federation.work_directory / name)
            (directory / name).touch()
            time.sleep(FAILURE_INTERVAL_SECONDS)
        federation.run_command("sim", "fault", "--dir", federation.sim_directory, "kill", f"{SITE}-core", check=False)
        federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-core", check=False)

        result = federation.run_command("project", "show", "study", "--timeout", "15s", site=SITE, check=False)
        last_line = federation.read_log(f"{SITE}-core").splitlines()[-1]
        check_promise(result.returncode == 0, f"project show exited with code {result.returncode}; the core's log ends with {last_line!r}")


run_reproduction(run_scenario)
