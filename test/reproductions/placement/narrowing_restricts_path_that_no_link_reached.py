"""P45, P156: a narrowing covers its path and the targets of its links, and is refused only for them.

Trigger: the text `../latest/../shared` leads to runs/shared, and an unrelated `shared` is in another region.
With --control, the text is `../runs/shared`.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"p/a": b"a", "runs/r1/b": b"b", "runs/shared/c": b"c", "shared/d": b"d"})
        (root / "latest").symlink_to("runs/r1")
        (root / "p/link").symlink_to("../runs/shared" if IS_CONTROL else "../latest/../shared")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:shared", "--region", "east", site="site01")

        result = federation.run_command("protect", "survey:p", "--region", "north", site="site01", check=False)

        check_promise(result.returncode == 0, f"protect exited with code {result.returncode}: {result.stderr[:330]!r}")


run_reproduction(run_scenario)
