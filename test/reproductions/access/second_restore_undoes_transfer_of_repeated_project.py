"""B27, P73: a project that was transferred between two restores does not return to its former owner.

Every replica survives, and no restore passes --allow-unknown-restrictions. Trigger: an older backup, which lacks the project,
was restored before the transfer, and the owner created it again, as the runbook says. With --control, it was not.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_with_replicas

OWNER_SITE_BY_PROJECT = {"study": "site03", "inherited": "site05"}


def run_scenario() -> None:
    with start_federation(5) as federation:
        def create_project(project: str, site: str) -> None:
            federation.run_command("project", "create", project, site=site)
            federation.run_command("grant", project, "researcher@site01", "--role", "manager", site=site)
            federation.run_command("project", "add", project, "survey:", site="site01")

        federation.run_command("publish", federation.write_files("survey", {"patients": b"secret"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        older_path = export_backup(federation, "older")
        for project in OWNER_SITE_BY_PROJECT:
            create_project(project, "site03")
        newer_path = export_backup(federation, "newer")
        federation.run_command("transfer", "inherited", "researcher@site05", site="site03")
        if not IS_CONTROL:
            restore_with_replicas(federation, older_path)
        for project, site in OWNER_SITE_BY_PROJECT.items():
            create_project(project, site)
            federation.run_command("transfer", project, "researcher@site04", site=site)
        restore_with_replicas(federation, newer_path)

        for project in OWNER_SITE_BY_PROJECT:
            readers = [
                site for site in ("site03", "site04", "site05")
                if federation.run_command("cat", f"{project}:survey/patients", site=site, check=False).stdout]
            check_promise(readers == ["site04"], f"after the transfer to site04, project {project} is readable for {readers}")


run_reproduction(run_scenario)
