"""P46, B30: a confirmed region binds new files beneath the path, and `protect PROJECT:` follows a link's pinned text.

data/patients is narrowed, and data then becomes a link to run1, which a project pins.
Trigger: the link leads to run2 by the time of the project's protect. With --control it is unchanged.
"""

import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['south'] * (number >= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"data/patients/old": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:data/patients", "--region", "north", site="site01")
        (root / "data").rename(root / "run1")
        (root / "data").symlink_to("run1")
        federation.write_files("survey", {"data/patients/new": os.urandom(100_000)})
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        if not IS_CONTROL:
            (root / "run2").mkdir()
            (root / "data").unlink()
            (root / "data").symlink_to("run2")
        result = federation.run_command("protect", "study:survey/run1", site="site01", check=False)
        region = federation.run_json("stat", "study:survey/run1/patients/new", site="site01").get("region", "north")
        check_promise(region == "north", f"protect exited {result.returncode}, and saved the project's data/patients/new in {region}")


run_reproduction(run_scenario)
