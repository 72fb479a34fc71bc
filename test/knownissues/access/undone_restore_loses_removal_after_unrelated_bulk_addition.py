"""Expected (B27; docs/operations/backup.md, Restore): the undoing of a restore repeats `project remove`. It skips a withdrawal only if the
surviving history "has added or updated files at, above or within its path".

Kind: access (the tag and the project serve files again whose removal was acknowledged).

Trigger (only bulkadd fails; the other projects are controls): each project has the tag v1 in the backup. The undone history removes survey/raw/patients.csv.
  bulkremove  It is the last of 300 paths of one `project remove`.
  bulkadd     The surviving history has added 300 named files of another collection, and created the tag v2.
  update      The surviving history has run `project update`, which changed only another collection, and created the tag v2.
With --control the lists have 200 paths, and `project add` replaces the update.

Cause: a history record has at most 256 paths (internal/state/access/sharing/project.go:123). Since 553982c0, listPendingPaths
(undone_removals.go:182) takes an addition with omitted paths for one of the root of all collections, and nothing reports the skip.
"""
import os

from _undoing import CONTENT, OWNER_SITE, begin_restore, take_backup, undo_restore
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

PATH_COUNT = 200 if IS_CONTROL else 300
PROJECTS = ["plain", "bulkremove", "bulkadd", "update"]
REMOVED_PATH = "survey/raw/patients.csv"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def run_as_owner(*arguments: object) -> None:
            federation.run_command(*arguments, site=OWNER_SITE)

        def list_serving_projects() -> list[str]:
            flag_lists: list[list[str]] = [[], ["--tag", "v1"]]
            return [
                f"{project} {flags}" for project in PROJECTS for flags in flag_lists
                if federation.run_command("cat", f"{project}:{REMOVED_PATH}", *flags, site="site04" if is_undone else OWNER_SITE, check=False).stdout == CONTENT
            ]

        is_undone, files = False, {f"images/{index:03d}": os.urandom(9) for index in range(PATH_COUNT - 1)}
        run_as_owner("publish", federation.write_files("survey", files | {"raw/patients.csv": CONTENT, "README": b"survey"}), "--name", "survey")
        run_as_owner("publish", federation.write_files("other", files | {"notes/README": b"other"}), "--name", "other")
        run_as_owner("protect", "survey:")
        run_as_owner("protect", "other:")
        for project in PROJECTS:
            run_as_owner("project", "create", project)
            run_as_owner("project", "add", project, "survey:", "other:notes")
            run_as_owner("project", "tag", project, "v1")
            run_as_owner("grant", project, "researcher@site04")
        backup_path = take_backup(federation)

        federation.write_files("other", {"notes/second": b"second"})
        run_as_owner("protect", "other:")
        run_as_owner("project", "add", "bulkadd", *(f"other:{path}" for path in files))
        run_as_owner("project", *(["add", "update", "other:notes"] if IS_CONTROL else ["update", "update"]))
        for project in PROJECTS:
            run_as_owner("project", "tag", project, "v2")

        begin_restore(federation, backup_path, [OWNER_SITE])
        for project in PROJECTS:
            run_as_owner("project", "remove", project, *[f"survey/{path}" for path in files] * (project == "bulkremove"), REMOVED_PATH)
        assert not list_serving_projects(), "the removals had no effect"
        undo_restore(federation, [OWNER_SITE])
        is_undone = True
        print([line[:300] for line in federation.read_log(f"{OWNER_SITE}-core").splitlines() if "repeat" in line or "skip" in line])
        serving_projects = list_serving_projects()
        check_promise(not serving_projects, f"a reader gets {REMOVED_PATH} from {serving_projects}")


run_reproduction(run_scenario)
