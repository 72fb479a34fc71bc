"""P153: an agent of cbb6760 keeps working after the activation of version 3.

Trigger: the agent has run this release once, and goes back. With --control, it is never upgraded.
FEDSTORE_V2_BINARY names the binary of cbb6760.
"""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    released, current = os.environ["FEDSTORE_V2_BINARY"], os.environ["FEDSTORE_BINARY"]
    with start_federation(1, binary=released) as federation:
        def restart_node(role: str, binary: str) -> None:
            federation.inject_fault("kill", f"site01-{role}")
            federation.binary = Path(binary)
            federation.inject_fault("start", f"site01-{role}")

        federation.run_command("publish", federation.write_files("survey", {"a": b"a"}), "--name", "survey", site="site01")
        for role in ("core", "gateway", "store"):
            restart_node(role, current)
        if not wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 3, 60):
            raise RuntimeError("version 3 is not active after 60 s")
        restart_node("agent", released if IS_CONTROL else current)
        time.sleep(3)
        restart_node("agent", released)
        federation.run_command("project", "create", "study", site="site01")
        result = federation.run_command("project", "add", "study", "survey:", "--timeout", "15s", site="site01", check=False)
        check_promise(result.returncode == 0, f"project add exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
