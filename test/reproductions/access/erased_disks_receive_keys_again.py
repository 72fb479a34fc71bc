"""P104, P143, P156: a disk that `disk remove --config` has removed, and that was then erased, holds no key of its site.

Two disks are removed, and each gets a new file system, which is still mounted at the old path when the disk is collected.
Trigger: the file system has `lost+found`, as mkfs.ext4 creates. With --control, it is empty.
"""
import re
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

# Three of the nodes' checks of their state directories.
REPAIR_DELAY_SECONDS = 15


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        work, config_directory = federation.work_directory, federation.get_site_directory("site01") / "config"
        disk_paths = []
        for disk in federation.sites["site01"]["disks"][:2]:
            disk_path = Path(disk["path"])
            federation.run_command("disk", "remove", disk["id"], "--config", config_directory / "store.toml", site="site01", role="admin")
            disk_path.rename(work / f"erased-{disk_path.name}")
            (disk_path if IS_CONTROL else disk_path / "lost+found").mkdir(parents=True)
            disk_paths.append(disk_path)
            time.sleep(REPAIR_DELAY_SECONDS)
        discarded_paths = [path.rename(work / f"discarded-{path.name}") for path in disk_paths]

        has_core_credentials = any((path / "core" / "state" / "credentials").exists() for path in discarded_paths)
        config = re.sub(r"(state|spare)_directories = \[[^]]*\]", "", (config_directory / "gateway.toml").read_text())
        (work / "discarded.toml").write_text(f"{config}\nstate_directories = {[str(path / 'gateway') for path in discarded_paths]}\n")
        federation.run_command("--profile", work / "profile", "site", "create-admin", "--config", work / "discarded.toml", check=False)
        result = federation.run_command("--profile", work / "profile", "user", "add", "researcher", "--existing", check=False)
        check_promise(
            result.returncode != 0 and not has_core_credentials,
            f"removed and erased disks: has_core_credentials is {has_core_credentials}, and an administrator "
            f"created from them ran user add with exit code {result.returncode}")


run_reproduction(run_scenario)
