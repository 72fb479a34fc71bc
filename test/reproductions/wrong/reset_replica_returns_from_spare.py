"""P137: after `core reset` has exited with code 0, the core starts empty.

A spare holds the mirror of a failed metadata disk. Trigger: that spare's disk hangs during the reset, and then responds
again. With --control, it does not hang. The script runs itself again in a private mount namespace.
"""
import os
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        site_directory, backup_path = federation.get_site_directory("site02"), export_backup(federation, "before")
        config_path = site_directory / "config/core.toml"
        (site_directory / "metadata2").rename(site_directory.parent / "failed")

        def has_mirror_on_spare() -> bool:
            mirror_count = federation.run_json("core", "status", site="site02", role="admin")["mirror_count"]
            return any(site_directory.glob("disk*/core/raft/log")) and mirror_count == 2

        assert wait_until(has_mirror_on_spare, 120), "no spare has a copy of the metadata after 120 s"
        spare_disk = next(site_directory.glob("disk*/core/raft/log")).parents[2]
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        with open("/dev/fuse", "r+b", buffering=0) as device:
            mount_point = federation.create_output_directory() if IS_CONTROL else spare_disk
            options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
            subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "hung", mount_point], pass_fds=[device.fileno()], check=True, timeout=20)
            try:
                federation.run_command("core", "reset", "--config", config_path)
            finally:
                device.close()
                subprocess.run(["umount", "--lazy", mount_point])
        result = federation.run_command(
            "core", "restore", backup_path, "--config", config_path, "--without-site", "site01", "--allow-data-loss", check=False)
        check_promise(result.returncode == 0, f"after the reset, core restore exited with code {result.returncode}: {result.stderr[-300:]!r}")


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
