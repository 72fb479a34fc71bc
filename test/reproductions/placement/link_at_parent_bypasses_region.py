"""P46, B30: a confirmed region binds new files beneath the path, without the flag.

Trigger: the path's parent is moved, and a symbolic link to it takes its name. With --control, it stays.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['union'] * (number <= 6) + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"data/patients/old": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:data/patients", "--region", "north", site="site01")
        if not IS_CONTROL:
            (root / "data").rename(root / "moved")
            (root / "data").symlink_to("moved")
        federation.write_files("survey", {"data/patients/new": os.urandom(100_000)})
        federation.run_command("protect", "survey:", site="site01")
        path = (root / "data/patients/new").resolve().relative_to(root.resolve())
        region = federation.run_json("stat", f"survey:{path}", site="site01")["region"]
        check_promise(region == "north", f"{path} is saved in region {region}")


run_reproduction(run_scenario)
