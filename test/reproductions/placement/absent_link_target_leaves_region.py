"""P46, docs/design/regions.md: the target of a link gets the link's region from each `protect` that includes the link.

Trigger: the target appears after the narrowing, and the link is deleted while the snapshot still has it.
With --control, the link stays.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['union'] * (number <= 6) + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/README": b"restricted"})
        (root / "patients/scan").symlink_to("../objects/scan")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        if not IS_CONTROL:
            (root / "patients/scan").unlink()
        federation.write_files("survey", {"objects/scan": os.urandom(100_000)})
        federation.run_command("protect", "survey:objects", site="site01")
        region = federation.run_json("stat", "survey:objects/scan", site="site01")["region"]
        check_promise(region == "north", f"the target is saved in region {region}")


run_reproduction(run_scenario)
