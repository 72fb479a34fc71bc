"""P24: a retained snapshot returns the recorded bytes of a path, or fails if that version was released.

Trigger: under federation version 2, snapshot 1 carries over the second version of a file that version 1 saved twice,
and that version is then deleted. With --control, the deletion follows the activation of version 3.
"""
import json
import os
from pathlib import Path

from harness import IS_CONTROL, CommandResult, Federation, check_promise, run_reproduction, start_federation, wait_until


def upgrade_federation(federation: Federation, binary_variable: str, expected_version: int) -> None:
    federation.binary = Path(os.environ[binary_variable])
    for site in federation.sites:
        federation.inject_fault("kill", site)
        federation.inject_fault("start", site)

    def is_activated() -> object:
        status = json.loads(federation.run_command("status", "--json", site="site01", role="admin", check=False).stdout or "{}")
        return status.get("federation_version") == expected_version and status["durable_writes_ready"] and not status["stripes"]["unconfirmed"]

    if not wait_until(is_activated, 90):
        raise RuntimeError(f"federation version {expected_version} is not active after 90 s")


def run_scenario() -> None:
    with start_federation(settings='round_trip_ms = 4\nretention_period = "3s"', binary=os.environ["FEDSTORE_PREVIOUS_BINARY"]) as federation:

        def run_as_owner(*arguments: object, check: bool = True) -> CommandResult:
            return federation.run_command(*arguments, site="site01", check=check)

        root = federation.write_files("survey", {"table": b"version 1", "notes": b"notes"})
        run_as_owner("publish", root, "--name", "survey")
        run_as_owner("protect", "survey:")
        run_as_owner("project", "create", "paper")
        run_as_owner("project", "add", "paper", "survey:table")
        run_as_owner("project", "freeze", "paper")
        expected = b"version 2, corrected"
        federation.write_files("survey", {"table": expected})
        run_as_owner("publish", root, "--name", "survey")
        run_as_owner("protect", "survey:")
        upgrade_federation(federation, "FEDSTORE_V2_BINARY", 2)
        run_as_owner("protect", "survey:notes")
        if run_as_owner("cat", "survey:table", "--snapshot", 1).stdout != expected:
            raise RuntimeError("snapshot 1 lacks the second version")
        if IS_CONTROL:
            upgrade_federation(federation, "FEDSTORE_BINARY", 3)
        (root / "table").unlink()
        run_as_owner("unprotect", "survey:table", check=False)  # Exit code 3: the frozen project holds version 1.
        wait_until(lambda: run_as_owner("cat", "survey:table", "--snapshot", 1, check=False).stdout == b"version 1", 25)
        if not IS_CONTROL:
            upgrade_federation(federation, "FEDSTORE_BINARY", 3)
        result = run_as_owner("cat", "survey:table", "--snapshot", 1, check=False)
        check_promise(result.returncode != 0 or result.stdout == expected, f"cat --snapshot 1 exits 0 with {result.stdout!r}")


run_reproduction(run_scenario)
