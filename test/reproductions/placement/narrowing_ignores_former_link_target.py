"""P45, B30: after a narrowing, no version of the path is stored outside the region.

Trigger: a file of the path is a symbolic link, and its first target was saved before the link changed.
With --control, another link of the path still leads to that target.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

NORTH_SITES = {f"site{number:02d}" for number in range(1, 5)}


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= len(NORTH_SITES))}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/README": b"restricted"})
        for object_name in ("first", "second"):
            federation.write_files("survey", {f"objects/{object_name}": os.urandom(2_000_000)})
            (root / "patients/scan").unlink(missing_ok=True)
            (root / "patients/scan").symlink_to(f"../objects/{object_name}")
            federation.run_command("publish", root, "--name", "survey", site="site01")
            federation.run_command("protect", "survey:patients", site="site01")
        if IS_CONTROL:
            (root / "patients/earlier").symlink_to("../objects/first")

        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")

        stripes = federation.list_rows("stripe", "list", site="site01", role="admin")
        illegal_sites = sorted({fragment["site"] for stripe in stripes for fragment in stripe["fragments"]} - NORTH_SITES)
        check_promise(not illegal_sites, f"the narrowing exited with code 0, and left fragments at {illegal_sites}")


run_reproduction(run_scenario)
