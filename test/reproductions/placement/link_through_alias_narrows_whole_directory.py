"""P40, P45: `protect PATH --region R` restricts only PATH and what its links lead to.

Trigger: a link in PATH reaches one file through a link to a directory (`current -> v2`).
With --control, it names the file directly.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"n/a": b"north", "v2/codebook": b"codebook", "v2/public": b"public", "v2/e/a": b"east"})
        (root / "current").symlink_to("v2")
        (root / "n/codebook").symlink_to("../v2/codebook" if IS_CONTROL else "../current/codebook")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:n", "--region", "north", site="site01")

        result = federation.run_command("protect", "survey:v2/e", "--region", "east", site="site01", check=False)

        check_promise(result.returncode == 0, f"no link in n/ leads to v2/e, but its protect exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
