"""B8, P40, P46: a site that joins does not stop the protects of a collection whose region still has a legal placement.

No fault is needed. A collection of region valley has the rule union, and its only directory the rule north, so no stripe
is in union. Trigger: site08 joins union only. With --control, it joins valley too.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['union'] * (number >= 3) + ['north'] * (number >= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"patients/a": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", "--region", "union", site="site01")
        region_flags = ["--region=union"] + ["--region=valley"] * IS_CONTROL
        federation.run_command("sim", "add-site", "site08", "--dir", federation.sim_directory, *region_flags)

        federation.write_files("survey", {"notes": os.urandom(100_000), "patients/b": os.urandom(100_000)})
        commands: list[list[object]] = [
            ["protect", "survey:"],
            ["protect", "survey:patients"],
            ["compact", "survey"],
            ["protect", "survey:", "--region", "union"],
            ["publish", root, "--name", "survey", "--region", "union"],
            ["protect", "survey:", "--region", "north"],
            ["protect", "survey:"],
        ]
        results = [federation.run_command(*command, site="site01", check=False) for command in commands]
        for command, result in zip(commands, results):
            print(f"{' '.join(map(str, command))} exited with code {result.returncode}: {result.stderr[-250:]!r}")
        check_promise(results[0].returncode == 0, f"after the join, protect exited with code {results[0].returncode}")


run_reproduction(run_scenario)
