"""P143, P145: after the runbook's "Remove a store", a site survives the loss of one metadata disk.

A site adds a store on another machine, runs `disk remove --config` for each disk of its first store, and shuts that machine
down to take the disks out. Trigger: those disks had become read-only, as after a fault of their controller. With --control,
they are writable. One metadata disk of that machine then fails. The script runs itself again in a private mount namespace.
"""
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from removed_store import list_sealed_disks

SITE, OWNER = "site03", "site01"
# This exceeds two of a node's checks of its sealing key.
SEALING_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        directory, machine = federation.get_site_directory(SITE), federation.work_directory / "second-machine"
        content = os.urandom(1 << 20)
        root = federation.write_files("survey", {"file": content})
        federation.run_command("publish", root, "--name", "survey", site=OWNER)
        federation.run_command("protect", "survey:", site=OWNER)
        machine.mkdir()
        federation.run_command(
            "site", "add-node", "store", "--name", "store2", "--host", federation.sites[SITE]["host"], "--port", 7502,
            "--allow-shared-device", "--config", machine / "store.toml", *(f"--disk={machine}/disk{index}" for index in range(4)),
            "--metadata-disk", machine / "metadata1", "--metadata-disk", machine / "metadata2", site=SITE, role="admin",
        )  # fmt: skip
        disks = [disk for disk in federation.sites[SITE]["disks"] if disk["holds"] == "fragments"]

        def erase_disks(paths: list[Path]) -> None:
            for path in paths:
                shutil.rmtree(path.rename(federation.work_directory / "erased"))
                path.mkdir(exist_ok=True)

        read_only_paths = [] if IS_CONTROL else [disk["path"] for disk in disks]
        second_store = subprocess.Popen([federation.binary, "serve", "store", "--config", machine / "store.toml"], stderr=subprocess.DEVNULL)
        try:
            list_sealed_disks(federation)
            for path in read_only_paths:
                subprocess.run(["mount", "--bind", "-o", "ro", path, path], check=True)
            time.sleep(8)
            for disk in disks:
                # Disks that became read-only together are refused without --erased.
                federation.run_command("disk", "remove", disk["id"], "--erased", "--config", directory / "config/store.toml", site=SITE, role="admin")
            time.sleep(SEALING_DELAY_SECONDS)
            federation.run_command("fsck", site=SITE, role="admin")
            print("warnings:", federation.run_json("status", site=SITE, role="admin")["warnings"])
            federation.inject_fault("kill", SITE)
            for path in read_only_paths:
                subprocess.run(["umount", "--lazy", path], check=True)
            erase_disks([Path(disk["path"]) for disk in disks])

            erase_disks([directory / "metadata2"])
            for role in ("core", "gateway"):
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-{role}", check=False)
            time.sleep(SEALING_DELAY_SECONDS)
            result = federation.run_command("s3", "credentials", "--timeout", "20s", site=SITE, check=False)
            last_line = federation.read_log(f"{SITE}-gateway").splitlines()[-1]
            check_promise(result.returncode == 0, f"s3 credentials exited with code {result.returncode}; the gateway's log ends with {last_line!r}")
        finally:
            second_store.kill()
            second_store.wait()


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
