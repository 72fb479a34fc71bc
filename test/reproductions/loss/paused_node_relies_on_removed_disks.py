"""P143, P145, G1: after the runbook's "Remove a store", a site survives the loss of one metadata disk.

`disk remove --config` runs for each disk of a store, and the machine is switched off to take the disks out. Trigger: the gateway is
paused during the removals. With --control, it is stopped instead. One metadata disk then fails.
"""
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site03"
SEALING_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        directory = federation.get_site_directory(SITE)
        disks = [disk for disk in federation.sites[SITE]["disks"] if disk["holds"] == "fragments"]
        time.sleep(SEALING_DELAY_SECONDS)
        federation.inject_fault("kill" if IS_CONTROL else "pause", f"{SITE}-gateway")
        for disk in disks:
            removal = federation.run_command(
                "disk", "remove", disk["id"], "--config", directory / "config/store.toml", site=SITE, role="admin", check=False)
            print(removal.returncode, removal.stdout)
            if removal.returncode:
                assert b"gateway" in removal.stderr, removal.stderr
                return  # The operator keeps this disk.
        federation.inject_fault("kill", SITE)
        for path in [*(Path(disk["path"]) for disk in disks), directory / "metadata2"]:
            shutil.rmtree(path)
            path.mkdir()
        for role in ("core", "gateway"):
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-{role}", check=False)
        result = federation.run_command("s3", "credentials", "--timeout", "20s", site=SITE, check=False)
        last_line = federation.read_log(f"{SITE}-gateway").splitlines()[-1]
        check_promise(result.returncode == 0, f"s3 credentials exited with code {result.returncode}; the gateway's log ends with {last_line[-120:]!r}")


run_reproduction(run_scenario)
