"""P30, P40: `protect PROJECT: --region R` accepts another owner's copy that can only be stored inside R.

Trigger: site08 joins north but not union, so it takes no stripe of the collection. With --control, it joins both.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['union'] * (number <= 6) + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(100_000)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:a", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", "--region", "union", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        region_flags = ["--region=valley", "--region=north"] + ["--region=union"] * IS_CONTROL
        federation.run_command("sim", "add-site", "site08", "--dir", federation.sim_directory, *region_flags)
        time.sleep(3)
        result = federation.run_command("protect", "study:", "--region", "union", site="site02", check=False)
        check_promise(result.returncode == 0, f"the manager's protect exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
