"""B27, P73: a file that `project update` dropped between two restores stays out of the project.

Every replica survives, and no restore passes --allow-unknown-restrictions. The newer backup has the file in two projects.
Trigger: an older backup, which lacks one project and the files of the other, was restored before the update, and the owner
repeated what it lacked, as the runbook says. With --control, it was not.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_with_replicas

PROJECTS = ("earlier", "later")


def run_scenario() -> None:
    with start_federation(5) as federation:
        def run_as_owner(*arguments: object) -> None:
            federation.run_command(*arguments, site="site01")

        def add_files() -> None:
            run_as_owner("project", "create", "later")
            for project in PROJECTS:
                run_as_owner("project", "add", project, "survey:data")

        def list_projects_with(path: str) -> list[str]:
            return [project for project in PROJECTS if federation.run_command("cat", f"{project}:survey/{path}", site="site03", check=False).stdout]

        root = federation.write_files("survey", {"data/public": b"public", "data/secret": b"secret", "notes": b"notes"})
        run_as_owner("publish", root, "--name", "survey")
        run_as_owner("protect", "survey:")
        run_as_owner("project", "create", "earlier")
        older_path = export_backup(federation, "older")
        add_files()
        for project in PROJECTS:
            run_as_owner("project", "add", project, "survey:notes")  # This one is not repeated.
        newer_path = export_backup(federation, "newer")
        if not IS_CONTROL:
            restore_with_replicas(federation, older_path)
            add_files()
        (root / "data/secret").unlink()
        for project in PROJECTS:
            run_as_owner("project", "update", project)
        restore_with_replicas(federation, newer_path)

        for project in PROJECTS:
            run_as_owner("grant", project, "researcher@site03")
        actual = {path: list_projects_with(path) for path in ("data/secret", "data/public", "notes")}
        expected = {"data/secret": [], "data/public": list(PROJECTS), "notes": list(PROJECTS)}
        check_promise(actual == expected, f"the member reads files from these projects: {actual}")


run_reproduction(run_scenario)
