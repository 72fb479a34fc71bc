"""P46, B30: the region of a collection that has stripes never widens, so none of its fragments leaves that region.

No fault is needed. A collection is first published with `--region union`, and protected with `--region north`, which is inside
"union". site08 then joins "north" only. `publish --region north` must be refused, or keep the collection off site08.
With --control, the `publish --region union` is repeated before the join, which records the region.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    regions = ["valley"] + ["union"] * (number >= 3) + ["north"] * (number >= 4)
    return f"disk_count = 4\nregions = {regions}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"a": os.urandom(100_000)})
        for _ in range(1 + IS_CONTROL):
            federation.run_command("publish", root, "--name", "survey", "--region", "union", site="site01")
        federation.run_command("protect", "survey:", "--region", "north", site="site01")
        federation.run_command("sim", "add-site", "site08", "--dir", federation.sim_directory, "--region=valley", "--region=north")

        publish = federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01", check=False)
        for number in range(4):
            federation.write_files("survey", {f"b{number}": os.urandom(100_000)})
            federation.run_command("protect", "survey:", site="site01", check=False)
        federation.run_command("compact", "survey", site="site01", check=False)
        file_count = len(list(federation.get_site_directory("site08").glob("disk*/fragments/*/*")))
        fsck = federation.run_command("fsck", site="site01", role="admin", check=False)
        check_promise(
            file_count == 0,
            f'`publish --region north` exited with code {publish.returncode}, and {file_count} fragments of a collection of region '
            f'"union" are at site08, which is outside it; fsck exited with code {fsck.returncode}',
        )


run_reproduction(run_scenario)
