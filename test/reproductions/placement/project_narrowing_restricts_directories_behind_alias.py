"""P30, P156, docs/design/regions.md: a project's narrowing covers its files, and a link that a chain passes through gets no rule.

Trigger: the project's only file is reached through `latest`, which earlier led to a run in another region.
With --control, the link names the file directly.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"runs/r0/raw": b"east", "runs/r1/figure": b"figure", "runs/r1/raw": b"raw"})
        (root / "latest").symlink_to("runs/r0")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("protect", "survey:runs/r0", "--region", "east", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "latest").unlink()
        (root / "latest").symlink_to("runs/r1")
        (root / "figure").symlink_to("runs/r1/figure" if IS_CONTROL else "latest/figure")
        federation.run_command("project", "add", "study", "survey:figure", "--links", "content", site="site01")

        result = federation.run_command("protect", "study:", "--region", "north", site="site01", check=False)

        check_promise(result.returncode == 0, f"protect exited with code {result.returncode}: {result.stderr[:330]!r}")
        regions = [row["region"] for row in federation.list_rows("ls", "survey:runs/r1/raw", site="site01")]
        check_promise(regions == ["valley"], f"runs/r1/raw is not in the project, and has regions {regions}")


run_reproduction(run_scenario)
