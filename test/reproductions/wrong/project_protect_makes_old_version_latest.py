"""P30, P4, P151: the protect of a project does not make a restore of the collection return a superseded version.

The first release saved two versions of a file, and a project pins the first. Trigger: `protect PROJECT:` after the
upgrade. With --control, it is omitted.
"""
import json
import os
import shutil
from pathlib import Path

from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation, wait_until


def upgrade_federation(federation: Federation) -> None:
    federation.run_command("sim", "down", "--dir", federation.sim_directory)
    federation.binary = Path(os.environ["FEDSTORE_BINARY"])
    federation.run_command("sim", "up", "--dir", federation.sim_directory)

    def is_activated() -> object:
        result = federation.run_command("status", "--json", site="site01", role="admin", check=False)
        status = json.loads(result.stdout or "{}")
        return status.get("federation_version") not in (None, 1) and status["durable_writes_ready"] and not status["stripes"]["unconfirmed"]

    assert wait_until(is_activated, 90), "no later federation version is active after 90 s"
    wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] > 2, 15)


def run_scenario() -> None:
    with start_federation(5, binary=os.environ["FEDSTORE_PREVIOUS_BINARY"]) as federation:
        root = federation.write_files("survey", {"table": b"version 1"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "paper", site="site01")
        federation.run_command("project", "add", "paper", "survey:table", site="site01")
        (root / "table").write_bytes(b"version 2, corrected")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")

        upgrade_federation(federation)
        output = b"" if IS_CONTROL else federation.run_command("protect", "paper:", "--json", site="site01").stdout
        shutil.rmtree(root)
        for flags in (["--source", "durable"], ["--snapshot", "0"]):
            output_directory = federation.create_output_directory()
            federation.run_command("fetch", "survey:", output_directory, *flags, site="site01")
            restored = [path.read_bytes() for path in output_directory.rglob("table")]
            check_promise(restored == [b"version 2, corrected"], f"protect printed {output!r}; fetch {flags} exited with code 0 and restored {restored}")


run_reproduction(run_scenario)
