"""The scenario of the reproductions in which two disks of a gateway become read-only, and are discarded."""
import os
import re
import shutil
import subprocess
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

# Three of the gateway's checks of its sealing key.
SEALING_DELAY_SECONDS = 15


def check_discarded_disks(runs_removal: bool) -> None:
    with start_federation(site_count=1) as federation:
        work, config_directory = federation.work_directory, federation.get_site_directory("site01") / "config"
        disks, discarded_directories = federation.sites["site01"]["disks"][:2], []
        time.sleep(SEALING_DELAY_SECONDS)
        try:
            for failed_disks in [disks[:1], disks[1:]] if IS_CONTROL else [disks]:
                federation.inject_fault("pause", "site01")
                for disk in failed_disks:
                    subprocess.run(["mount", "--bind", "-o", "ro", disk["path"], disk["path"]], check=True)
                federation.inject_fault("resume", "site01")
                time.sleep(SEALING_DELAY_SECONDS)
            for disk in disks * runs_removal:
                removal = ["disk", "remove", disk["id"], "--config", config_directory / "store.toml"]
                result = federation.run_command(*removal, site="site01", role="admin", check=False)
                if result.returncode:
                    assert b"destroy it" in result.stderr and not IS_CONTROL, result.stderr
                    federation.run_command(*removal, "--erased", site="site01", role="admin")
                    return  # The operator destroys this disk, and the other alone yields nothing.
            time.sleep(SEALING_DELAY_SECONDS)
            federation.inject_fault("pause", "site01")
        finally:
            for disk in disks:
                subprocess.run(["umount", "--lazy", disk["path"]])
        for disk in disks:
            discarded_directories.append(str(shutil.copytree(f"{disk['path']}/gateway", work / f"discarded-{disk['id']}" / "gateway")))
        federation.inject_fault("resume", "site01")

        config = re.sub(r"(state|spare)_directories = \[[^]]*\]", "", (config_directory / "gateway.toml").read_text())
        (work / "discarded.toml").write_text(f"{config}\nstate_directories = {discarded_directories}\n")
        federation.run_command("--profile", work / "profile", "site", "create-admin", "--config", work / "discarded.toml", check=False)
        result = federation.run_command("--profile", work / "profile", "user", "add", "researcher", "--existing", check=False)
        check_promise(result.returncode != 0, "two discarded disks gave an administrator's profile, which issued a token")


def run_in_mount_namespace(*, runs_removal: bool) -> None:
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
    run_reproduction(lambda: check_discarded_disks(runs_removal))
