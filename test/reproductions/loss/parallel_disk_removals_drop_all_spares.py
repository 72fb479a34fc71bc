"""P147: after the loss of both metadata disks, the nodes find their keys on the fragment disks.

An administrator exchanges a store's disks: `disk remove --config` for all four at once, then `disk add --config` for
four new ones. Both metadata disks then fail. With --control the removals run one after another.
"""
import shutil
import time
import tomllib
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from removed_store import SITE, list_sealed_disks


def erase_disk(path: Path) -> None:
    shutil.rmtree(path)
    path.mkdir()


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        directory = federation.get_site_directory(SITE)
        store_config, gateway_config = directory / "config/store.toml", directory / "config/gateway.toml"
        disks, removals = list_sealed_disks(federation), []
        for disk in disks:
            removals.append(federation.start_command("disk", "remove", disk["id"], "--config", store_config, site=SITE, role="admin"))
            if IS_CONTROL:
                removals[-1].wait(120)
        assert [removal.wait(120) for removal in removals] == [0] * len(disks)
        for disk in disks:
            erase_disk(Path(disk["path"]))
            federation.run_command("disk", "add", disk["path"], "--config", store_config, site=SITE, role="admin")
        time.sleep(15)  # The nodes copy their keys every 5 s.
        spare_directories = tomllib.loads(gateway_config.read_text()).get("spare_directories", [])
        warnings = [warning["kind"] for warning in federation.run_json("status", site=SITE, role="admin")["warnings"]]

        federation.inject_fault("kill", SITE)
        for name in ("metadata1", "metadata2"):
            erase_disk(directory / name)
        result = federation.run_command(
            "--profile", federation.work_directory / "profile", "site", "create-admin", "--config", gateway_config, check=False)
        check_promise(
            result.returncode == 0,
            f"the site's keys are lost: {result.stderr!r}; spare_directories was {spare_directories}, and warnings were {warnings}")


run_reproduction(run_scenario)
