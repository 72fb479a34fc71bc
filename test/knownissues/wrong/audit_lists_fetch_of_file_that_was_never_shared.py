"""Expected: a refused read is not listed as a fetch. The audit of a file that no project has ever held must not show a download.

Kind: wrong

Trigger: A member runs `fetch --files-from` with a list that has one shared path and one path of the same collection that is not in the
project. The second fails with exit code 3. `audit COLLECTION:PATH` of that private file then shows a `fetch` of it by that member. The
control's list has only the shared path.

Cause: `getFetchedPaths` (internal/server/core/catalog/listing/fetch.go) records the request's `SelectedPaths`, not the matched ones.
`auditFilter.filterRecord` (auditquery/filter.go) keeps a path within the audited one even if `mayHoldPath` is false (inferred). Fix:
record only the selected paths that have a readable entry, or drop a `fetch` of a path that the project could not hold.
"""

from _access import list_audit_records
from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation

OWNER_SITE, READER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        reader = federation.sites[READER_SITE]["user"]
        root = federation.write_files("survey", {"README": b"survey\n", "patients.csv": b"names\n"})
        for arguments in (
            ("publish", root, "--name", "survey"),
            ("project", "create", "study"),
            ("project", "add", "study", "survey:README"),
            ("grant", "study", reader),
        ):
            federation.run_command(*arguments, site=OWNER_SITE)

        list_path, output_directory = federation.work_directory / "paths.txt", federation.create_output_directory()
        list_path.write_text("survey/README\n" + ("" if IS_CONTROL else "survey/patients.csv\n"))
        federation.run_command("fetch", "study:", output_directory, "--files-from", list_path, site=READER_SITE, check=IS_CONTROL)
        assert "survey/patients.csv" not in hash_tree(output_directory)

        records = list_audit_records(federation, "survey:patients.csv", OWNER_SITE, reader)
        fetches = [record for record in records or [] if record["action"] == "fetch"]
        check_promise(not fetches, f"the file was never shared, and its audit lists a fetch: {fetches}")


run_reproduction(run_scenario)
