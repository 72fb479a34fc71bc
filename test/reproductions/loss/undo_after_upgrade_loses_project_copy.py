"""P30, P32, G3: under version 3, `unprotect --undo` also restores what `protect PROJECT:` saved.

`unprotect` and `protect COLLECTION:` precede the undo, which runs under version 3 within the retention period.
Trigger: those two ran under version 2. With --control, the upgrade precedes them.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, CommandResult, check_promise, run_reproduction, start_federation, wait_until

RETENTION_SECONDS = 30


def run_scenario() -> None:
    settings = f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"'
    with start_federation(5, settings, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        def run_as_owner(*arguments: object, check: bool = True) -> CommandResult:
            return federation.run_command(*arguments, site="site01", check=check)

        def upgrade_sites() -> None:
            federation.binary = Path(os.environ["FEDSTORE_BINARY"])
            for site in federation.sites:
                federation.inject_fault("kill", site)
                federation.inject_fault("start", site)
            assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 3, 20)

        content = os.urandom(100_000)
        root = federation.write_files("survey", {"results": content})
        run_as_owner("publish", root, "--name", "survey")
        run_as_owner("protect", "survey:")
        run_as_owner("project", "create", "study")
        run_as_owner("project", "add", "study", "survey:results")
        run_as_owner("protect", "study:")
        if IS_CONTROL:
            upgrade_sites()
        run_as_owner("unprotect", "survey:results")
        run_as_owner("protect", "survey:")
        if not IS_CONTROL:
            upgrade_sites()
        undo = run_as_owner("unprotect", "survey:results", "--undo", check=IS_CONTROL)
        if undo.returncode:
            return

        (root / "results").write_bytes(os.urandom(100_000))
        run_as_owner("protect", "survey:")
        run_as_owner("snapshot", "prune", "survey", "--keep-last", 1)
        wait_until(lambda: run_as_owner("cat", "study:survey/results", check=False).returncode, RETENTION_SECONDS + 25, 2)
        result = run_as_owner("cat", "study:survey/results", check=False)
        check_promise(result.stdout == content, f"the undo exited 0 with {undo.stdout!r}, and cat now exits {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
