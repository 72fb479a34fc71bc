"""B27, P73: after a contributor has withdrawn a file from a project, the project's owner cannot read it.

Every replica is lost, and a backup from before the withdrawal is restored. Trigger: its paths exceed the 8 KiB that the directory
records. With --control, it has one path.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        paths = ["secret"] + [f"{number:0100d}" for number in range(0 if IS_CONTROL else 100)]
        root = federation.write_files("survey", {"public": b"public"} | dict.fromkeys(paths, b"secret"))
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site03")
        federation.run_command("grant", "study", "researcher@site01", "--role", "manager", site="site03")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("project", "remove", "study", *(f"survey/{path}" for path in paths), site="site01")
        restore_backup(federation, backup_path, deletes_replicas=True)
        federation.run_command("cat", "study:survey/public", site="site03")
        result = federation.run_command("cat", "study:survey/secret", site="site03", check=False)
        check_promise(result.stdout != b"secret", "the project's owner reads the withdrawn file")


run_reproduction(run_scenario)
