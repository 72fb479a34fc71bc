"""P45, B30: after a narrowing, no version of the path is stored outside the region.

Trigger: a saved link was replaced by a file (`git annex unlock`, then an edit), and its project is narrowed.
With --control, the path is narrowed in its collection.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/README": b"restricted", "objects/first": b"first version"})
        (root / "patients/scan").symlink_to("../objects/first")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("protect", "survey:patients", site="site01")
        (root / "patients/scan").unlink()
        federation.write_files("survey", {"patients/scan": b"second version"})
        federation.run_command("project", "add", "study", "survey:patients", site="site01")

        federation.run_command("protect", "survey:patients" if IS_CONTROL else "study:", "--region", "north", site="site01")

        stripes = federation.list_rows("stripe", "list", site="site01", role="admin")
        illegal_sites = sorted({fragment["site"] for stripe in stripes for fragment in stripe["fragments"]} & {"site05", "site06"})
        check_promise(not illegal_sites, f"the narrowing exited with code 0, and left fragments at {illegal_sites}")


run_reproduction(run_scenario)
