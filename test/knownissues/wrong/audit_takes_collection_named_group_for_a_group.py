"""Expected: `audit NAME:PATH` exits 0 only with all authorized reads of that path, for every valid name.

Kind: wrong

Trigger: A collection is named `group`, which `publish` accepts. `audit group:lab` for its directory `lab` prints the history of the
user's group `lab` with exit code 0, and none of the reads. Without such a group it exits 3, and for a deeper path 2. The control names
the collection `groups`.

Cause: `newAuditCommand` (internal/cli/researcher/grant.go) takes every argument with the prefix `group:` for a group (inferred). Fix: reserve the
name `group`, or refuse the argument as ambiguous if the user has such a collection or project.
"""

from _access import list_audit_records
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, READER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        name, reader = "groups" if IS_CONTROL else "group", federation.sites[READER_SITE]["user"]
        root = federation.write_files("shared", {"lab/table.csv": b"1,2\n"})
        if federation.run_command("publish", root, "--name", name, site=OWNER_SITE, check=False).returncode:
            return
        federation.run_command("group", "create", "lab", site=OWNER_SITE)
        federation.run_command("grant", name, reader, site=OWNER_SITE)
        federation.run_command("cat", f"{name}:lab/table.csv", site=READER_SITE)

        records = list_audit_records(federation, f"{name}:lab", OWNER_SITE, reader)
        check_promise(records != [], f"`audit {name}:lab` exits 0 without the read of {name}:lab/table.csv")


run_reproduction(run_scenario)
