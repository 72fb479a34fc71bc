"""P145, P147: one failed metadata disk costs only itself.

A fragment disk fails, and a site of three runs `disk remove DISK_ID`. Later one metadata disk fails, and the gateway
restarts. Trigger: the removed disk is still mounted, and returns errors. With --control, it is unmounted.
"""
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site02"
# This exceeds two of a node's checks of its sealing key.
SEALING_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        directory, work = federation.get_site_directory(SITE), federation.work_directory
        disk = next(disk for disk in federation.sites[SITE]["disks"] if disk["holds"] == "fragments")
        Path(disk["path"]).rename(work / "removed")
        Path(disk["path"]).touch()
        federation.run_command("disk", "remove", disk["id"], site=SITE, role="admin")
        if IS_CONTROL:
            Path(disk["path"]).unlink()
            Path(disk["path"]).mkdir()
        time.sleep(SEALING_DELAY_SECONDS)

        federation.inject_fault("kill", SITE)
        (directory / "metadata2").rename(work / "failed")
        (directory / "metadata2").touch()  # Each access fails with ENOTDIR, which stands for EIO.
        for role in ("core", "gateway", "store"):
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-{role}", check=False)
        result = federation.run_command("user", "add", "visitor", "--timeout", "15s", site=SITE, role="admin", check=False)
        issued = federation.run_command("s3", "credentials", "--timeout", "15s", site=SITE, check=False)
        request = federation.run_command("site", "replace-authority", "--config", directory / "config/gateway.toml", check=False)
        check_promise(
            result.returncode == issued.returncode == request.returncode == 0,
            f"user add exited with code {result.returncode}, s3 credentials with {issued.returncode}, site replace-authority with "
            f"{request.returncode} ({request.stderr!r}); the gateway's log ends with {federation.read_log(f'{SITE}-gateway').splitlines()[-1]!r}")


run_reproduction(run_scenario)
