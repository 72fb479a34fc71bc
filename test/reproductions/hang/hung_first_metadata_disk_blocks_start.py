"""P114: a site's nodes start, and serve reads and writes, while its first metadata disk hangs.

Trigger: a FUSE mount that never answers covers the disk. With --control, the mount fails every call at once.
The script runs itself again in a private mount namespace.
"""
import os
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

ROLES = ("core", "gateway", "store")


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        disk = federation.get_site_directory("site01") / "metadata1"
        federation.run_command("publish", federation.write_files("survey", {"table": b"data"}), "--name", "survey", site="site01")
        for role in ROLES:
            federation.inject_fault("kill", f"site01-{role}")
        with open("/dev/fuse", "r+b", buffering=0) as device:
            options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0"
            subprocess.run(["mount", "-i", "-t", "fuse", "-o", options, "hung", disk], pass_fds=[device.fileno()], check=True, timeout=20)
            try:
                if IS_CONTROL:
                    device.close()
                for role in ROLES:
                    federation.inject_fault("start", f"site01-{role}")
                is_readable = wait_until(lambda: federation.run_command("cat", "survey:table", site="site01", check=False).stdout == b"data", 90)
                last_lines = {role: federation.read_log(f"site01-{role}").splitlines()[-1:] for role in ROLES}
                check_promise(is_readable, f"cat fails 90 s after the start; the logs end with {last_lines}")
                creation = federation.run_command("project", "create", "study", site="site01", check=False)
                check_promise(creation.returncode == 0, f"project create failed: {creation.stderr!r}")
            finally:
                device.close()
                subprocess.run(["umount", "--lazy", disk])


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
