"""P40, P156: protect refuses only a write without a legal placement.

data/patients is saved. data is renamed to run1 and replaced by a link to it, and run1 is confirmed in south.
Trigger: `protect survey:data/patients --region north` exits 3, "does not exist". With --control it is not run.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['south'] * (number >= 2)}"


def run_scenario() -> None:
    with start_federation(5, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"data/patients/old": os.urandom(1000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "data").rename(root / "run1")
        (root / "data").symlink_to("run1")
        federation.run_command("protect", "survey:run1", "--region", "south", site="site01")
        if not IS_CONTROL:
            for region in ("north", "south"):  # The second is the manual's way to replace a pending rule.
                result = federation.run_command("protect", "survey:data/patients", "--region", region, site="site01", check=False)
                print(f"--region {region} exits {result.returncode}: {result.stderr!r}")
        federation.write_files("survey", {"run1/patients/new": os.urandom(1000)})
        result = federation.run_command("protect", "survey:", site="site01", check=False)
        check_promise(result.returncode == 0, f"a later protect exits {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
