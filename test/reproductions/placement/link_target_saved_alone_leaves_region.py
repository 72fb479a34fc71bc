"""P46, B30: a confirmed region binds later versions of a file beneath the path, without the flag.

Trigger: the file is a symbolic link into an object directory, and a `protect` names only that directory.
With --control, it names the whole collection.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

NORTH_SITES = {f"site{number:02d}" for number in range(1, 5)}


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= len(NORTH_SITES))}"


def run_scenario() -> None:
    with start_federation(site_count=8, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/README": b"restricted", "objects/first": os.urandom(2_000_000)})
        link_path = root / "patients/scan"
        link_path.symlink_to("../objects/first")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")

        federation.write_files("survey", {"objects/second": os.urandom(2_000_000)})
        link_path.unlink()
        link_path.symlink_to("../objects/second")
        result = federation.run_command("protect", "survey:" if IS_CONTROL else "survey:objects", site="site01", check=IS_CONTROL)
        stripes = federation.list_rows("stripe", "list", site="site01", role="admin")
        illegal_sites = sorted({fragment["site"] for stripe in stripes for fragment in stripe["fragments"]} - NORTH_SITES)
        check_promise(not illegal_sites, f"protect exited with code {result.returncode}, and stored fragments at {illegal_sites}")


run_reproduction(run_scenario)
