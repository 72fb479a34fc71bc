"""Expected: `audit NAME` exits 0 only with all changes of the name. The end of a grant is one.

Kind: wrong

Trigger: A project is granted to a group, and the group's owner runs `group delete`. The grant ends, but the project's audit has no
record of that, so its last record still gives `group:lab` access, and a reader takes that for any later group of that name. The control
ends the grant with `revoke`.

Cause: `deleteGroup` (internal/state/access/sharing/group.go) leaves the grants void without a record, and so does `deleteVoidGrants`
(grant.go) (inferred). Fix: keep the time of the deletion under the group's ID, and merge it into the audit of each name that granted it.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, GROUP_OWNER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        federation.run_command("group", "create", "lab", site=GROUP_OWNER_SITE)
        federation.run_command("project", "create", "study", site=OWNER_SITE)
        federation.run_command("grant", "study", "group:lab", site=OWNER_SITE)
        earlier_records = federation.list_rows("audit", "study", site=OWNER_SITE)

        if IS_CONTROL:
            federation.run_command("revoke", "study", "group:lab", site=OWNER_SITE)
        else:
            federation.run_command("group", "delete", "lab", site=GROUP_OWNER_SITE)
        assert federation.list_rows("grant", "study", "--list", site=OWNER_SITE) == []

        records = federation.list_rows("audit", "study", site=OWNER_SITE)
        check_promise(len(records) > len(earlier_records), f"the project has no grant, and the last record of its audit is {records[-1]}")


run_reproduction(run_scenario)
