"""P104: disks of a gateway that are discarded at different times do not combine.

Trigger: the disks move to a store on another machine, as the runbook says. With --control, they stay. Two of them are
then removed with `disk remove --config`, 15 s apart, while every node runs.
"""
import re
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site01"
# Three of the gateway's checks of its sealing key.
SEALING_DELAY_SECONDS = 15


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        work, config_directory = federation.work_directory, federation.get_site_directory(SITE) / "config"
        machine, store_config_path = work / "second-machine", config_directory / "store.toml"
        disk_paths = {disk["id"]: Path(disk["path"]) for disk in federation.sites[SITE]["disks"] if disk["holds"] == "fragments"}
        time.sleep(SEALING_DELAY_SECONDS)
        second_store, discarded_directories = None, []
        try:
            if not IS_CONTROL:
                federation.inject_fault("kill", f"{SITE}-store")
                machine.mkdir()
                store_config_path = machine / "store.toml"
                disk_paths = {disk_id: path.rename(machine / path.name) for disk_id, path in disk_paths.items()}
                federation.run_command(
                    "site", "add-node", "store", "--name", "store2", "--host", federation.sites[SITE]["host"], "--port", 7502,
                    "--allow-shared-device", "--config", store_config_path, *(f"--disk={path}" for path in disk_paths.values()),
                    "--metadata-disk", machine / "metadata1", "--metadata-disk", machine / "metadata2", site=SITE, role="admin",
                )  # fmt: skip
                second_store = federation.start_command("serve", "store", "--config", store_config_path)
                time.sleep(SEALING_DELAY_SECONDS)
            for disk_id, path in list(disk_paths.items())[:2]:
                federation.run_command("disk", "remove", disk_id, "--config", store_config_path, site=SITE, role="admin")
                time.sleep(SEALING_DELAY_SECONDS)
                discarded_directories.append(str(path.rename(work / f"discarded-{path.name}") / "gateway"))
        finally:
            if second_store:
                second_store.kill()
                second_store.communicate()

        config = re.sub(r"(state|spare)_directories = \[[^]]*\]", "", (config_directory / "gateway.toml").read_text())
        (work / "discarded.toml").write_text(f"{config}\nstate_directories = {discarded_directories}\n")
        federation.run_command("--profile", work / "profile", "site", "create-admin", "--config", work / "discarded.toml", check=False)
        result = federation.run_command("--profile", work / "profile", "user", "add", "researcher", "--existing", check=False)
        check_promise(result.returncode != 0, "two disks that were removed at different times gave an administrator's profile, which issued a token")


run_reproduction(run_scenario)
