"""P114, P137: `core reset` and `core restore` end while one metadata disk is hung.

Trigger: a FUSE mount that never answers covers one metadata disk. With --control, the mount fails every call at once.
The script runs itself again in a private mount namespace.
"""
import os
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        site_directory, backup_path = federation.get_site_directory("site02"), export_backup(federation, "before")
        for site in federation.sites:
            federation.inject_fault("kill", site)
        with open("/dev/fuse", "r+b", buffering=0) as device:
            options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
            subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "hung", site_directory / "metadata1"], pass_fds=[device.fileno()], check=True, timeout=20)
            try:
                if IS_CONTROL:
                    device.close()
                for arguments in (["reset"], ["restore", str(backup_path)]):
                    command = federation.start_command("core", *arguments, "--config", site_directory / "config/core.toml")
                    has_ended = wait_until(lambda: command.poll() is not None, 45)
                    command.kill()
                    check_promise(has_ended, f"core {arguments[0]} still runs after 45 s")
            finally:
                device.close()
                subprocess.run(["umount", "--lazy", site_directory / "metadata1"])


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
