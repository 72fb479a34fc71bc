"""P23, P40: a collection that cbb6760 protects completely is still protected after the upgrade.

Trigger: under cbb6760, a narrowed directory had a link that reaches one file through `current -> v2`.
With --control, it names the file directly. FEDSTORE_V2_BINARY names the binary of cbb6760.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        root = federation.write_files("survey", {"n/a": b"north", "v2/codebook": b"codebook", "v2/e/a": b"east"})
        (root / "current").symlink_to("v2")
        (root / "n/codebook").symlink_to("../v2/codebook" if IS_CONTROL else "../current/codebook")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:n", "--region", "north", site="site01")
        federation.run_command("protect", "survey:v2/e", "--region", "east", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("sim", "down", "--dir", federation.sim_directory)
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.run_command("sim", "up", "--dir", federation.sim_directory)
        federation.write_files("survey", {"v2/new": b"new"})

        result = federation.run_command("protect", "survey:", site="site01", check=False)

        check_promise(result.returncode == 0, f"protect exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
