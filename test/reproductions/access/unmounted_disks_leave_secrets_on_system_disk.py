"""P104: one disk of a gateway does not yield the site's authority.

Each of a gateway's disks is a file system of its own. Both metadata disks are unmounted for 12 s under the running
gateway, which leaves two empty mount points on the system disk. With --control, only one is. The disks are then mounted
again, and the system disk is discarded later. The script needs root or user namespaces.
"""
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site01"
METADATA_NAMES = ["metadata1", "metadata2"]
FRAGMENT_NAMES = ["disk01", "disk02", "disk03", "disk04"]
# This exceeds two of a node's checks of its sealing key.
SEALING_DELAY_SECONDS = 12


def mount_disk(device: Path, mount_point: Path) -> None:
    subprocess.run(["mount", "--bind", device, mount_point], check=True)


def unmount_disk(mount_point: Path) -> None:
    subprocess.run(["umount", "--lazy", mount_point], check=False)


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        directory, work = federation.get_site_directory(SITE), federation.work_directory
        config_path = directory / "config/gateway.toml"
        names = METADATA_NAMES[:1] if IS_CONTROL else METADATA_NAMES
        federation.inject_fault("kill", SITE)
        config_path.write_text(config_path.read_text().replace("allow_shared_device = true", ""))
        try:
            for name in METADATA_NAMES + FRAGMENT_NAMES:
                (work / name).mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "tmpfs", work / name], check=True)
                shutil.copytree(directory / name, work / name, dirs_exist_ok=True)
                shutil.rmtree(directory / name)
                (directory / name).mkdir()
                mount_disk(work / name, directory / name)
            federation.inject_fault("start", SITE)
            time.sleep(SEALING_DELAY_SECONDS)
            for name in names:
                unmount_disk(directory / name)
            time.sleep(SEALING_DELAY_SECONDS)
            federation.inject_fault("kill", SITE)
            # The mount hides what the nodes wrote to the mount point.
            for name in names:
                shutil.copytree(directory / name / "gateway", work / f"system-{name}" / "gateway")
                mount_disk(work / name, directory / name)
            federation.inject_fault("start", SITE)
            time.sleep(SEALING_DELAY_SECONDS)

            hidden_directories = [str(work / f"system-{name}" / "gateway") for name in names]
            config = re.sub(r"(state|spare)_directories = \[[^]]*\]", "", config_path.read_text())
            (work / "discarded.toml").write_text(f"{config}\nstate_directories = {hidden_directories}\n")
            federation.run_command("--profile", work / "profile", "site", "create-admin", "--config", work / "discarded.toml", check=False)
            result = federation.run_command("--profile", work / "profile", "user", "add", "researcher", "--existing", check=False)
            check_promise(result.returncode != 0, "the system disk alone gave an administrator's profile, which issued a token")
            federation.run_command("user", "add", "visitor", site=SITE, role="admin")
        finally:
            for name in METADATA_NAMES + FRAGMENT_NAMES:
                unmount_disk(directory / name)
                unmount_disk(work / name)


if "--in-namespace" not in sys.argv:
    namespace_flags = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvp("unshare", ["unshare", *namespace_flags, sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
