"""P46, B30: a confirmed region binds the later versions of a path, also after the upgrade.

Trigger: cbb6760 narrowed a project that has the directory link `current`, which is later pointed at another directory.
With --control, it narrowed the link in its collection. FEDSTORE_V2_BINARY names the binary of cbb6760.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        root = federation.write_files("survey", {"waves/1/patients.csv": b"first wave"})
        (root / "current").symlink_to("waves/1")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:current", "--links", "content", site="site01")
        federation.run_command("protect", "survey:current" if IS_CONTROL else "study:", "--region", "north", site="site01")
        federation.run_command("sim", "down", "--dir", federation.sim_directory)
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.run_command("sim", "up", "--dir", federation.sim_directory)
        federation.write_files("survey", {"waves/2/patients.csv": b"second wave"})
        (root / "current").unlink()
        (root / "current").symlink_to("waves/2")

        federation.run_command("protect", "survey:current", site="site01")

        stripes = federation.list_rows("stripe", "list", site="site01", role="admin")
        illegal_sites = sorted({fragment["site"] for stripe in stripes for fragment in stripe["fragments"]} & {"site05", "site06"})
        regions = {row["path"]: row.get("region") for row in federation.list_rows("ls", "survey:", "--recursive", site="site01")}
        check_promise(not illegal_sites, f"protect exited with code 0, with fragments at {illegal_sites} and regions {regions}")


run_reproduction(run_scenario)
