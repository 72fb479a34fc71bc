"""P93: two copies of a store never alternate, and a fenced copy waits until `node select` chooses it.

After a backup, a store restarts and is cloned, and the administrator selects the clone. The fenced original keeps
running, as under systemd. The backup is then restored. With --control the restart precedes the backup.
With --without-replicas, no replica survives.
"""
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restart_from_backup, restore_with_replicas

SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        original_directory, clone_directory = federation.work_directory / "original", federation.work_directory / "clone"
        stores: list[subprocess.Popen[bytes]] = []

        def start_store(directory: Path) -> None:
            stores.append(subprocess.Popen([federation.binary, "serve", "store", "--config", directory / "store.toml"], stderr=subprocess.DEVNULL))
            time.sleep(5)

        def restart_original() -> None:
            stores[0].terminate()
            stores[0].wait()
            start_store(original_directory)

        def get_duplicate_warning() -> str:
            warnings = federation.run_json("status", site=SITE, role="admin")["warnings"]
            return " ".join(warning["message"] for warning in warnings if warning["kind"] == "duplicate_node")

        def list_disk_paths() -> list[str]:
            return [disk["path"] for disk in federation.list_rows("disk", "list", site=SITE, role="admin") if disk["store"] == "rack2"]

        federation.run_command(
            "site", "add-node", "store", "--name", "rack2", "--host", federation.sites[SITE]["host"], "--port", 7502,
            "--config", original_directory / "store.toml", "--allow-shared-device",
            *(f"--{kind}={original_directory}/{kind}{number}" for kind in ("disk", "metadata-disk") for number in (1, 2)),
            site=SITE, role="admin")
        try:
            start_store(original_directory)
            assert wait_until(list_disk_paths, 60)
            if IS_CONTROL:
                restart_original()
            backup_path = export_backup(federation, "daily")
            if not IS_CONTROL:
                restart_original()
            shutil.copytree(original_directory, clone_directory, ignore=shutil.ignore_patterns(".partial-*"))
            config = (original_directory / "store.toml").read_text()
            (clone_directory / "store.toml").write_text(config.replace(str(original_directory), str(clone_directory)).replace(":7502", ":7602"))
            start_store(clone_directory)
            assert wait_until(lambda: 'clone/store.toml" is refused' in get_duplicate_warning(), 60)
            copy_id = re.findall(r"node select store rack2 (\w+)", get_duplicate_warning())[0]
            federation.run_command("node", "select", "store", "rack2", copy_id, site=SITE, role="admin")
            assert wait_until(lambda: 'original/store.toml" is refused' in get_duplicate_warning(), 60)
            assert wait_until(lambda: all("/clone/" in path for path in list_disk_paths()), 60)

            if "--without-replicas" in sys.argv:
                restart_from_backup(federation, backup_path, "--allow-data-loss", deletes_replicas=True)
            else:
                restore_with_replicas(federation, backup_path)
            is_refused = wait_until(lambda: 'clone/store.toml" is refused' in get_duplicate_warning(), 30)
            check_promise(not is_refused, f"the fenced copy took over without node select: {get_duplicate_warning()}; disks are {list_disk_paths()}")
            check_promise(all("/clone/" in path for path in list_disk_paths()), f"the disks are {list_disk_paths()}")
        finally:
            for store in stores:
                store.kill()
                store.wait()


run_reproduction(run_scenario)
