"""P153: an agent of cbb6760 keeps working after the activation of version 3.

Trigger: the agent is enrolled and run with this release after the activation, and then goes back to cbb6760.
With --control, it is enrolled with cbb6760. FEDSTORE_V2_BINARY names the binary of cbb6760.
"""
import os
import subprocess
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    released, current = os.environ["FEDSTORE_V2_BINARY"], os.environ["FEDSTORE_BINARY"]
    with start_federation(1) as federation:
        config_path, root = federation.work_directory / "agent.toml", federation.write_files("survey", {"a": b"a"})
        federation.binary = Path(released if IS_CONTROL else current)
        federation.run_command(
            "agent", "enroll", "--name", "laptop", "--publish-root", federation.data_directory,
            "--state-dir", federation.work_directory / "state", "--config", config_path, site="site01",
        )
        federation.binary = Path(current)
        federation.run_command("project", "create", "study", site="site01")
        for binary in (current, released):
            with subprocess.Popen([binary, "serve", "agent", "--config", config_path], stderr=subprocess.DEVNULL) as agent:
                try:
                    if binary == current:
                        federation.run_command("publish", root, "--name", "survey", site="site01")
                    result = federation.run_command(
                        "project", "add", "study", "survey:", "--timeout", "20s", site="site01", check=binary == current
                    )
                finally:
                    agent.terminate()
        check_promise(result.returncode == 0, f"project add exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
