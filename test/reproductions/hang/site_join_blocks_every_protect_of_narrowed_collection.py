"""B8, P40, P46, P37: a site that joins does not stop the protects of a collection whose region still has a legal placement.

No fault is needed. A collection has the default region "valley", and was protected only with `--region north`, which is inside
"valley". site08 then joins "north" only. The four sites that are in both regions are all up. With --control, site08 joins both.
With --both-regions one file has been saved in "valley" first, for which the promise holds.
"""
import os
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number >= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"a": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        if "--both-regions" in sys.argv:
            federation.run_command("protect", "survey:", site="site01")
        federation.run_command("protect", "survey:", "--region", "north", site="site01")
        federation.write_files("survey", {"b": os.urandom(100_000)})
        federation.run_command("protect", "survey:", site="site01")
        region_flags = ["--region=north"] + ["--region=valley"] * IS_CONTROL
        federation.run_command("sim", "add-site", "site08", "--dir", federation.sim_directory, *region_flags)

        federation.write_files("survey", {"c": os.urandom(100_000)})
        commands: list[list[object]] = [
            ["protect", "survey:"],
            ["compact", "survey"],
            ["protect", "survey:", "--region", "north"],
            ["protect", "survey:", "--region", "valley"],
        ]
        results = [federation.run_command(*command, site="site01", check=False) for command in commands]
        for command, result in zip(commands, results):
            print(f"{' '.join(map(str, command))} exited with code {result.returncode}: {result.stderr[-250:]!r}")
        print("warnings of status:", federation.run_json("status", site="site01", role="admin").get("warnings"))
        check_promise(
            results[0].returncode == 0,
            f"after the join, protect exited with code {results[0].returncode}, and compact with code {results[1].returncode}",
        )


run_reproduction(run_scenario)
