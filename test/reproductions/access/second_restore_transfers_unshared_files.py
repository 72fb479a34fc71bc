"""B2, P75: a restore gives no user a file that was never shared with them.

The newer backup has two projects with data/secret: one is frozen, and the other has it only in a tag. An older backup, which lacks
both, is restored. The owner deletes the file, and creates the projects again without it. The newer backup is then restored.
Every replica survives. Trigger: the owner transferred the second projects. With --control, the recipient is only granted access.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup

PROJECTS = ("tagged", "frozen")


def run_scenario() -> None:
    with start_federation(5) as federation:
        def run_as_owner(*arguments: object) -> None:
            federation.run_command(*arguments, site="site01")

        def create_projects() -> None:
            for project in PROJECTS:
                run_as_owner("project", "create", project)
                run_as_owner("project", "add", project, "survey:data")

        def list_readable_names() -> list[str]:
            return [
                name for name, flags in (("tagged", ("--tag", "v1")), ("frozen", ()))
                if federation.run_command("cat", f"{name}:survey/data/secret", *flags, site="site04", check=False).stdout == b"secret"]

        root = federation.write_files("survey", {"data/public": b"public", "data/secret": b"secret"})
        run_as_owner("publish", root, "--name", "survey")
        run_as_owner("protect", "survey:")
        older_path = export_backup(federation, "older")
        create_projects()
        run_as_owner("project", "tag", "tagged", "v1")
        run_as_owner("project", "freeze", "frozen")
        (root / "data/secret").unlink()
        run_as_owner("project", "update", "tagged")
        newer_path = export_backup(federation, "newer")

        restore_backup(federation, older_path, "--source-only")
        create_projects()
        for project in PROJECTS:
            run_as_owner("grant" if IS_CONTROL else "transfer", project, "researcher@site04")
        assert not list_readable_names()
        restore_backup(federation, newer_path, "--source-only")

        readable_names = list_readable_names()
        check_promise(not readable_names, f"researcher@site04 reads a file that was never shared with them from {readable_names}")


run_reproduction(run_scenario)
