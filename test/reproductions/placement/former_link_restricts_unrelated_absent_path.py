"""P40, P30: `protect PROJECT: --region R` is refused only if the project's data has no legal placement in R.

data was a saved link to run1, which is confirmed in south. It is now a directory with a new file, table.
A project has data and a new link results/table -> ../data/table. run1/table has never existed.
Trigger: the earlier link at data. With --control that link is named alias.
With --wide, run1 has no rule, and an unrelated run1/table that appears later must not be restricted to north.
"""
import os
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['south'] * (number >= 2)}"


def run_scenario() -> None:
    with start_federation(5, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"run1/raw": os.urandom(1000)})
        former_link = root / ("alias" if IS_CONTROL else "data")
        former_link.symlink_to("run1")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        if "--wide" not in sys.argv:
            federation.run_command("protect", "survey:run1", "--region", "south", site="site01")
        former_link.unlink()
        federation.write_files("survey", {"data/table": os.urandom(1000), "results/notes": b"notes"})
        (root / "results/table").symlink_to("../data/table")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:results", "survey:data", site="site01")
        result = federation.run_command("protect", "study:", "--region", "north", site="site01", check=False)
        check_promise(result.returncode == 0, f"the project's narrowing exits {result.returncode}: {result.stderr!r}")
        federation.write_files("survey", {"run1/table": os.urandom(1000)})
        result = federation.run_command("protect", "survey:run1", "--region", "south", site="site01", check=False)
        check_promise(result.returncode == 0, f"the narrowing of run1 exits {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
