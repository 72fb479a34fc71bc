"""P45, P40: a narrowing to a region inside the collection's, with enough sites and room, succeeds.

Trigger: a saved version shares its content with a file in an unrelated region, and its original has been deleted.
With --control, the original stays.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley', 'north' if number <= 4 else 'south']}"


def run_scenario() -> None:
    with start_federation(site_count=8, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"north/LICENSE": b"CC BY 4.0\n", "south/LICENSE": b"CC BY 4.0\n", "south/data": b"data"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("protect", "survey:north", "--region", "north", site="site01")
        if not IS_CONTROL:
            (root / "south/LICENSE").unlink()
        result = federation.run_command("protect", "survey:south", "--region", "south", site="site01", check=False)
        check_promise(result.returncode == 0, f"the narrowing exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
