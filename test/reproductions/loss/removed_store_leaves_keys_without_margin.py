"""B20, P2, P143, P145: after the runbook's "Remove a store", a site survives the loss of one metadata disk.

A site adds a store on another machine, and runs `disk remove` for each disk of its first store. Trigger: that machine is
shut down to take the disks out. With --control, they are unmounted while the nodes run. The promised failure follows:
one metadata disk of that machine, and two other sites.
"""
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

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

        second_store = subprocess.Popen([federation.binary, "serve", "store", "--config", machine / "store.toml"], stderr=subprocess.DEVNULL)
        try:
            time.sleep(5)
            for disk in disks:
                print(federation.run_command("disk", "remove", disk["id"], site=SITE, role="admin").stdout.decode(), end="")
            if IS_CONTROL:
                erase_disks([Path(disk["path"]) for disk in disks])
            time.sleep(SEALING_DELAY_SECONDS)
            federation.run_command("fsck", site=SITE, role="admin")
            federation.inject_fault("kill", SITE)
            erase_disks([Path(disk["path"]) for disk in disks])

            erase_disks([directory / "metadata2"])
            for role in ("core", "gateway"):
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-{role}", check=False)
            time.sleep(SEALING_DELAY_SECONDS)
            for site in ("site04", "site05"):
                federation.inject_fault("destroy", site)
            result = federation.run_command("cat", "survey:file", "--source", "durable", "--timeout", "40s", site=OWNER, check=False)
            last_lines = [federation.read_log(f"{SITE}-{role}").splitlines()[-1] for role in ("core", "gateway")]
            check_promise(result.stdout == content, f"cat exited with code {result.returncode}: {result.stderr!r}; the logs end with {last_lines}")
        finally:
            second_store.kill()
            second_store.wait()


run_reproduction(run_scenario)
