"""P46, B30: a confirmed region binds new files beneath the path, without the flag.

Trigger: the file is a link through the saved link `current`, which changes between `project add` and
`protect PROJECT:`. With --control, it does not change.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/README": b"restricted"})

        federation.write_files("survey", {"v2/README": b"second", "v3/README": b"third"})
        (root / "current").symlink_to("v2")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        last_stripe_id = max(row["id"] for row in federation.list_rows("stripe", "list", site="site01", role="admin"))
        federation.write_files("survey", {"v2/scan": os.urandom(2_000_000)})
        (root / "patients/scan").symlink_to("../current/scan")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:patients", "--links", "content", site="site01")
        if not IS_CONTROL:
            (root / "current").unlink()
            (root / "current").symlink_to("v3")

        result = federation.run_command("protect", "study:", site="site01", check=IS_CONTROL)

        stripes = [row for row in federation.list_rows("stripe", "list", site="site01", role="admin") if row["id"] > last_stripe_id]
        holders = {fragment["site"] for stripe in stripes for fragment in stripe["fragments"]}
        illegal_sites = sorted(site for site in holders if "north" not in federation.sites[site]["regions"])
        check_promise(not illegal_sites, f"protect exited with code {result.returncode}, and stored patients/scan at {illegal_sites}")


run_reproduction(run_scenario)
