"""P73, P80: after `project remove` of a link that `--links content` has added, no member reads its content.

Trigger: cbb6760 added the link, before the upgrade. With --control, it is added after the upgrade.
FEDSTORE_V2_BINARY names the binary of cbb6760.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        root = federation.write_files("survey", {"data/notes": b"notes", "objects/key1": b"patients"})
        (root / "data/patients.csv").symlink_to("../objects/key1")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        addition = ("project", "add", "study", "survey:data", "--links", "content")
        if not IS_CONTROL:
            federation.run_command(*addition, site="site01")
        federation.run_command("sim", "down", "--dir", federation.sim_directory)
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.run_command("sim", "up", "--dir", federation.sim_directory)
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 3, 90)
        if IS_CONTROL:
            federation.run_command(*addition, site="site01")

        federation.run_command("project", "remove", "study", "survey/data/patients.csv", site="site01")

        result = federation.run_command("cat", "study:survey/objects/key1", site="site02", check=False)
        check_promise(result.stdout != b"patients", "project remove exited with code 0, but a member reads the link's target")


run_reproduction(run_scenario)
