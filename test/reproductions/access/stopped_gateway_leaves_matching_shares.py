"""P104: disks of a gateway that are discarded at different times do not combine.

Two disks are removed with `disk remove --config`, one after the other, and each is unmounted afterwards.
Trigger: the gateway is stopped meanwhile. With --control, it runs, and each removal is followed by three key checks.
"""
import re
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

# Three of the gateway's checks of its sealing key.
SEALING_DELAY_SECONDS = 15


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        work, config_directory = federation.work_directory, federation.get_site_directory("site01") / "config"
        time.sleep(SEALING_DELAY_SECONDS)
        if not IS_CONTROL:
            federation.inject_fault("kill", "site01-gateway")
        discarded_directories = []
        for disk in federation.sites["site01"]["disks"][:2]:
            federation.run_command("disk", "remove", disk["id"], "--config", config_directory / "store.toml", site="site01", role="admin")
            if IS_CONTROL:
                time.sleep(SEALING_DELAY_SECONDS)
            path = Path(disk["path"])
            discarded_directories.append(str(path.rename(work / f"discarded-{path.name}") / "gateway"))
            path.mkdir(exist_ok=True)
        if not IS_CONTROL:
            federation.inject_fault("start", "site01-gateway")
        federation.run_command("--profile", work / "own", "site", "create-admin", "--config", config_directory / "gateway.toml")

        config = re.sub(r"(state|spare)_directories = \[[^]]*\]", "", (config_directory / "gateway.toml").read_text())
        (work / "discarded.toml").write_text(f"{config}\nstate_directories = {discarded_directories}\n")
        federation.run_command("--profile", work / "profile", "site", "create-admin", "--config", work / "discarded.toml", check=False)
        result = federation.run_command("--profile", work / "profile", "user", "add", "researcher", "--existing", check=False)
        check_promise(result.returncode != 0, "two removed disks gave an administrator's profile, which issued a token")


run_reproduction(run_scenario)
