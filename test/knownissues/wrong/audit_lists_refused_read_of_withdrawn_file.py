"""Expected: a refused read is not listed as a fetch. After a withdrawal, the audit must not tell the owner that a member has fetched the file.

Kind: wrong

Trigger: The owner withdraws a file that a tag has. A member runs `cat --tag` for it, which is refused with exit code 3.
`audit COLLECTION:PATH` then shows a `fetch` of exactly that path by that member, after the `remove`, and the console calls it a
"download". The control reads the current version, which lacks the path, and leaves no record.

Cause: `sendFetchPages` (internal/server/core/catalog/listing/fetch.go) calls `RecordRead` for any page with an entry, also if every
entry is withdrawn and carries a refusal. `auditFilter.filterRecord` keeps a record whose own path is selected (inferred). Fix: record
the fetch at the first entry without a refusal.
"""

from _access import list_audit_records
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, READER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        reader = federation.sites[READER_SITE]["user"]
        root = federation.write_files("survey", {"README": b"survey\n", "patients.csv": b"names\n"})
        for arguments in (
            ("publish", root, "--name", "survey"),
            ("project", "create", "study"),
            ("project", "add", "study", "survey:"),
            ("protect", "study:"),
            ("project", "tag", "study", "v1"),
            ("grant", "study", reader),
            ("project", "remove", "study", "survey/patients.csv"),
        ):
            federation.run_command(*arguments, site=OWNER_SITE)

        tag_flags = () if IS_CONTROL else ("--tag", "v1")
        result = federation.run_command("cat", "study:survey/patients.csv", *tag_flags, site=READER_SITE, check=False)
        assert result.returncode == 3 and not result.stdout, result

        records = list_audit_records(federation, "survey:patients.csv", OWNER_SITE, reader)
        fetches = [record for record in records or [] if record["action"] == "fetch"]
        check_promise(not fetches, f"the only read was refused, and the audit lists it as a fetch: {fetches}")


run_reproduction(run_scenario)
