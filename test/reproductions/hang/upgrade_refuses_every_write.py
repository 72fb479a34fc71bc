"""P40, G1: a write that has a legal placement, and room for its repair, is still accepted after an upgrade.

Five of seven sites have 6 disks, and two have 3. One of the five pledges 16 MiB, and all others 128 MiB. cbb6760 saves
40 MB, a tenth of the pledges with parity. After the upgrade, an owner protects 1,000 bytes.
With --control the federation restarts with cbb6760.
"""
import os
from pathlib import Path
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE = "site07"


def get_site_settings(number: int) -> str:
    return f'disk_count = {6 if number <= 5 else 3}\npledge = "{16 if number == 5 else 128}MiB"'


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        def get_status() -> Any:
            return federation.run_json("status", site=OWNER_SITE, role="admin")

        root = federation.write_files("survey", {"large": os.urandom(40_000_000)})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        federation.run_command("sim", "down", "--dir", federation.sim_directory)
        if not IS_CONTROL:
            federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.run_command("sim", "up", "--dir", federation.sim_directory)
        assert IS_CONTROL or wait_until(lambda: get_status()["federation_version"] >= 3, 90)

        federation.write_files("survey", {"small": os.urandom(1000)})
        result = federation.run_command("protect", "survey:small", site=OWNER_SITE, check=False)
        status = get_status()
        check_promise(
            result.returncode == 0,
            f"protect of 1000 bytes exited with code {result.returncode}: {result.stderr[-400:]!r}; "
            f"used_bytes are {sorted((site['name'], site['used_bytes']) for site in status['sites'])}, and warnings are {status['warnings']}")


run_reproduction(run_scenario)
