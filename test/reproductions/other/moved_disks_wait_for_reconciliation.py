"""P144: the new store serves the groups of the disks that moved to it.

Trigger: it starts within 10 s of the old store's stop. With --control, the old store is marked as down first.
"""
import os
import subprocess
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(5) as federation:
        root = federation.write_files("survey", {"a": os.urandom(2_000_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        machine, site = federation.work_directory / "machine", federation.sites["site05"]
        time.sleep(10)
        federation.inject_fault("kill", "site05-store")
        if IS_CONTROL:
            time.sleep(15)
        federation.run_command(
            "site", "add-node", "store", "--name", "store2", "--host", site["host"], "--port", 7502, "--allow-shared-device",
            "--config", machine / "store.toml", *(f"--metadata-disk={machine}/metadata{number}" for number in range(2)),
            *(f"--disk={disk['path']}" for disk in site["disks"] if disk["holds"] == "fragments"), site="site05", role="admin")
        with subprocess.Popen([federation.binary, "serve", "store", "--config", machine / "store.toml"], stderr=subprocess.DEVNULL) as store:
            try:
                def has_adopted() -> bool:
                    disks = federation.list_rows("disk", "list", site="site05", role="admin")
                    return all(disk["store"] == "store2" for disk in disks)

                check_promise(wait_until(has_adopted, 45, 1), "45 s after its start, the new store serves none of the moved groups")
            finally:
                store.kill()


run_reproduction(run_scenario)
