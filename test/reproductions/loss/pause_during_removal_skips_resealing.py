"""P143, P145, G1: after `disk remove --config` exits 0 for each working disk, a site survives the loss of one metadata disk.

The gateway is paused during the wait of the last removal, which exits 4. As that message advises, the operator stops the gateway and repeats the command.
The store has a failed disk that is still configured. With --control, the gateway is not paused.
"""
import threading
import time

from harness import IS_CONTROL, run_reproduction, start_federation, wait_until
from removed_store import SITE, check_keys_survive_erasure, list_sealed_disks

SEALING_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        disks = list_sealed_disks(federation)
        path = federation.work_directory / disks.pop()["path"]
        path.rename(federation.work_directory / "failed-disk")
        assert wait_until(lambda: any(row["state"] == "failed" for row in federation.list_rows("disk", "list", site=SITE, role="admin")), 40)
        time.sleep(SEALING_DELAY_SECONDS)
        config_path = federation.get_site_directory(SITE) / "config/store.toml"

        def pause_gateway() -> None:
            wait_until(lambda: config_path.read_text().count(disks[-1]["path"]) == 0, 60, 0.01)
            federation.inject_fault("pause", f"{SITE}-gateway")

        if not IS_CONTROL:
            threading.Thread(target=pause_gateway).start()
        for disk in disks:
            removal = ["disk", "remove", disk["id"], "--config", federation.get_site_directory(SITE) / "config/store.toml"]
            result = federation.run_command(*removal, site=SITE, role="admin", check=False)
            print(result.returncode, result.stdout, result.stderr)
            if result.returncode:
                assert b"resume or stop that node" in result.stderr, result.stderr
                federation.inject_fault("kill", f"{SITE}-gateway")
                print("repeated:", federation.run_command(*removal, site=SITE, role="admin").stdout)
        check_keys_survive_erasure(federation, disks)


run_reproduction(run_scenario)
