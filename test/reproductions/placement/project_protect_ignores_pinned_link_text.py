"""P46, B30: a confirmed region binds later versions of a file beneath the path, without the flag.

Trigger: the file is a symbolic link into an object directory, and changes again between `project add` and
`protect PROJECT:`. With --control, it does not change again.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/README": b"restricted"})

        def publish_version(object_name: str) -> None:
            federation.write_files("survey", {f"objects/{object_name}": os.urandom(2_000_000)})
            (root / "patients/scan").unlink(missing_ok=True)
            (root / "patients/scan").symlink_to(f"../objects/{object_name}")
            federation.run_command("publish", root, "--name", "survey", site="site01")

        publish_version("first")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        publish_version("second")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:patients", "--links", "content", site="site01")
        if not IS_CONTROL:
            publish_version("third")

        result = federation.run_command("protect", "study:", site="site01", check=IS_CONTROL)

        stripes = federation.list_rows("stripe", "list", site="site01", role="admin")
        holders = {fragment["site"] for stripe in stripes for fragment in stripe["fragments"]}
        illegal_sites = sorted(site for site in holders if "north" not in federation.sites[site]["regions"])
        check_promise(not illegal_sites, f"protect exited with code {result.returncode}, and stored patients/scan at {illegal_sites}")


run_reproduction(run_scenario)
