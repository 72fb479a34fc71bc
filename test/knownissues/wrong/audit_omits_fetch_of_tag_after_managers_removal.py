"""Expected: `audit NAME:PATH` exits 0 only with all authorized reads of PATH. A member who downloads a file from a tag must
appear in the audit of that file.

Kind: wrong

Trigger: A manager removes another owner's file from a project, so the tag keeps serving it. A member then fetches the
tag from the origin. The file has the content of a neighbour, so the client copies it locally, and the `fetch` record is the only
record of its download. `audit COLLECTION:PATH` and `audit PROJECT:PATH` exit 0 without any record of that member. No key is read.

Cause: `Request.RecordRead` (internal/server/core/catalog/view/audit.go) stores the project's current version also for a read of a
tag. `auditFilter.filterRecord` (auditquery/filter.go) passes it to `mayHoldPath`, which takes the manager's removal for the end
of the path, and drops the record (inferred). Fix: for a record with a tag, ignore removals, or store the tag's item version.
"""

import os

from _access import list_audit_records
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, MANAGER_SITE, READER_SITE = "site01", "site02", "site03"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        reader = federation.sites[READER_SITE]["user"]
        content = os.urandom(64 << 10)
        root = federation.write_files("survey", {"backup/patients.csv": content, "results/patients.csv": content})
        for arguments in (
            ("publish", root, "--name", "survey"),
            ("project", "create", "study"),
            ("project", "add", "study", "survey:"),
            ("protect", "study:"),
            ("project", "tag", "study", "v1"),
            ("grant", "study", federation.sites[MANAGER_SITE]["user"], "--role", "manager"),
            ("grant", "study", reader),
        ):
            federation.run_command(*arguments, site=OWNER_SITE)
        if not IS_CONTROL:
            removal = federation.run_command("project", "remove", "study", "survey/results/patients.csv", site=MANAGER_SITE, check=False)
            assert removal.returncode == 3 and b"still serve" in removal.stderr, removal

        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, "--tag", "v1", "--source", "origin", site=READER_SITE)
        assert (output_directory / "survey/results/patients.csv").read_bytes() == content

        for target in ("survey:results/patients.csv", "study:survey/results/patients.csv"):
            records = list_audit_records(federation, target, OWNER_SITE, reader)
            check_promise(records != [], f"{reader} downloaded the file from tag v1, and `audit {target}` exits 0 with no record of that user")


run_reproduction(run_scenario)
