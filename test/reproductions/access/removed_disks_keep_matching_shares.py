"""P104: disks of a gateway that are discarded at different times do not combine.

Two disks are removed with `disk remove --config`. The first is unmounted, and the second three key checks later.
Trigger: both removals run at once. With --control, the second begins after the first disk is unmounted.
"""
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

# Three of the gateway's checks of its sealing key.
SEALING_DELAY_SECONDS = 15


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        work, config_directory = federation.work_directory, federation.get_site_directory("site01") / "config"

        def remove_disk(disk: Any) -> None:
            federation.run_command("disk", "remove", disk["id"], "--config", config_directory / "store.toml", site="site01", role="admin")

        time.sleep(SEALING_DELAY_SECONDS)
        disks = federation.sites["site01"]["disks"][:2]
        if not IS_CONTROL:
            with ThreadPoolExecutor() as executor:
                for disk in disks:
                    removal = executor.submit(remove_disk, disk)
                    time.sleep(0.3)
                removal.result()
        discarded_directories = []
        for disk in disks:
            if IS_CONTROL:
                remove_disk(disk)
            path = Path(disk["path"])
            discarded_directories.append(str(path.rename(work / f"discarded-{path.name}") / "gateway"))
            path.mkdir(exist_ok=True)
            time.sleep(SEALING_DELAY_SECONDS)

        config = re.sub(r"(state|spare)_directories = \[[^]]*\]", "", (config_directory / "gateway.toml").read_text())
        (work / "discarded.toml").write_text(f"{config}\nstate_directories = {discarded_directories}\n")
        federation.run_command("--profile", work / "profile", "site", "create-admin", "--config", work / "discarded.toml", check=False)
        result = federation.run_command("--profile", work / "profile", "user", "add", "researcher", "--existing", check=False)
        check_promise(result.returncode != 0, "two disks that were unmounted 15 s apart gave an administrator's profile, which issued a token")


run_reproduction(run_scenario)
