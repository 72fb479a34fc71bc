"""Expected: `audit` lists the authorized reads of a collection. A user who has never been able to read any of its files must not appear
as having fetched all of it.

Kind: wrong

Trigger: The owner adds a collection to a project by mistake, and removes all of it. Only then is a member granted, who fetches the
project and gets the other collection's files. `audit COLLECTION` shows a `fetch` of the whole removed collection by that member, and
does so for every later fetch of the project. The control never adds that collection.

Cause: `getFetchedPaths` (internal/server/core/catalog/listing/fetch.go) names each of `Project.CollectionIds`, which never shrinks.
`auditFilter.filterRecord` (auditquery/filter.go) applies `mayHoldPath` only if the audit has a path (inferred). Fix: name only the
collections that have a readable item, or load the changes for an empty path too.
"""

from _access import list_audit_records
from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation

OWNER_SITE, READER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        reader = federation.sites[READER_SITE]["user"]
        for name in ("survey", "patients"):
            federation.run_command("publish", federation.write_files(name, {"table.csv": name.encode()}), "--name", name, site=OWNER_SITE)
        federation.run_command("project", "create", "study", site=OWNER_SITE)
        federation.run_command("project", "add", "study", "survey:", site=OWNER_SITE)
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "patients:", site=OWNER_SITE)
            federation.run_command("project", "remove", "study", "patients", site=OWNER_SITE)
        federation.run_command("grant", "study", reader, site=OWNER_SITE)

        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site=READER_SITE)
        assert list(hash_tree(output_directory)) == ["survey/table.csv"]

        records = list_audit_records(federation, "patients", OWNER_SITE, reader)
        check_promise(not records, f"{reader} could never read the collection, and its audit has {records}")


run_reproduction(run_scenario)
