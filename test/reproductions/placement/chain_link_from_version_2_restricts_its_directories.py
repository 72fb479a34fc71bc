"""P30, P156: a project's narrowing covers its files, and a link that a chain passes through gets no rule.

The project's only file is pinned through `latest`, which earlier led to a run in another region. Trigger: cbb6760 pinned it,
before the upgrade. With --control, it is pinned after the upgrade. FEDSTORE_V2_BINARY names the binary of cbb6760.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['east'] * (number >= 3)}"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=get_site_settings, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        root = federation.write_files("survey", {"runs/r0/raw": b"east", "runs/r1/figure": b"figure"})
        (root / "latest").symlink_to("runs/r0")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("protect", "survey:runs/r0", "--region", "east", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "latest").unlink()
        (root / "latest").symlink_to("runs/r1")
        (root / "figure").symlink_to("latest/figure")
        addition = ("project", "add", "study", "survey:figure", "--links", "content")
        if not IS_CONTROL:
            federation.run_command(*addition, site="site01")
        federation.run_command("sim", "down", "--dir", federation.sim_directory)
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.run_command("sim", "up", "--dir", federation.sim_directory)
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 3, 90)
        if IS_CONTROL:
            federation.run_command(*addition, site="site01")

        result = federation.run_command("protect", "study:", "--region", "north", site="site01", check=False)

        check_promise(result.returncode == 0, f"protect exited with code {result.returncode}: {result.stderr[:330]!r}")


run_reproduction(run_scenario)
