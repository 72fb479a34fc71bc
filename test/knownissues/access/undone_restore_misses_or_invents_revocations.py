"""Expected (B27, P89; docs/operations/backup.md): the undoing of a restore repeats its revocations of grants and credentials and
`guest forbid`, and ends no other access.

Kind: access

Trigger, in the history that is undone, and cause:
1. An administrator runs `guest forbid` for the site. membership.ListRevocations does not list the site's policy.
2. A manager who was appointed there runs `revoke`. repeater.proposeCommand drops the rejected command with only a log line.
3. site02, whose core is stopped, runs `user revoke-credentials`. revocations.ReadList saves only the resetting core's own site.
4. A user whom the backup lacks is added again. membership.ListRevocations takes the creation for a revocation, which ends the
   user's valid profile of the surviving history. This is a regression.
With --control there is no restore, and step 4 is omitted.
"""
import json

from _undoing import CONTENT, OWNER_SITE, begin_restore, create_profile, read_guest_url, run_as, take_backup, undo_restore
from _procedures import require
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITES = [OWNER_SITE, "site02"]


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def run_as_owner(*arguments: object, role: str = "user") -> bytes:
            return federation.run_command(*arguments, site=OWNER_SITE, role=role).stdout

        run_as_owner("publish", federation.write_files("survey", {"file": CONTENT}), "--name", "survey")
        run_as_owner("guest", "allow", role="admin")
        run_as_owner("guest", "allow", "survey")
        run_as_owner("project", "create", "study")
        run_as_owner("project", "add", "study", "survey:")
        run_as_owner("grant", "study", "researcher@site03")
        run_as_owner("project", "tag", "study", "v1", "--allow-unprotected")
        url = json.loads(run_as_owner("guest", "create", "study", "--tag", "v1", "--expires", "9d", "--json"))["url"]
        create_profile(federation, OWNER_SITE, "dave", "dave")
        create_profile(federation, "site02", "eve", "eve")
        backup_path = take_backup(federation)
        create_profile(federation, OWNER_SITE, "carol", "carol")
        if not IS_CONTROL:
            begin_restore(federation, backup_path, SITES)
            create_profile(federation, OWNER_SITE, "carol", "carol-again")
        run_as_owner("guest", "forbid", role="admin")
        run_as_owner("grant", "study", "dave@site01", "--role", "manager")
        require(run_as(federation, "dave", "revoke", "study", "researcher@site03").returncode == 0, "the manager's revoke failed")
        federation.run_command("user", "revoke-credentials", "eve", site="site02", role="admin")
        if not IS_CONTROL:
            undo_restore(federation, SITES)
        violations = {
            "the forbidden guest reads": read_guest_url(federation, url)[0] == 200,
            "the revoked reader reads": federation.run_command("cat", "study:survey/file", site="site03", check=False).stdout == CONTENT,
            "the revoked profile writes": run_as(federation, "eve", "project", "create", "of-eve").returncode == 0,
            "the valid profile is revoked": b"revoked" in run_as(federation, "carol", "project", "create", "of-carol").stderr,
        }
        check_promise(not any(violations.values()), "; ".join(name for name, is_violated in violations.items() if is_violated))


run_reproduction(run_scenario)
