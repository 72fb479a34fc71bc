"""B27, P73: a target that `--links content` has added leaves the project with its last link, also after a restore.

Two links share one target. A `project update` drops the first after the backup, and the owner later removes the second.
Trigger: `core restore` between those two steps. With --control, there is no restore.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"private/target": b"secret", "shared/table": b"table"})
        for name in ("first", "second"):
            (root / "shared" / name).symlink_to("../private/target")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:shared", "--links", "content", site="site01")
        backup_path = export_backup(federation, "earlier")
        (root / "shared/first").unlink()
        federation.run_command("project", "update", "study", "--links", "content", site="site01")
        if not IS_CONTROL:
            restore_backup(federation, backup_path)
        # The restore's output tells the owner to repeat the update.
        federation.run_command("project", "update", "study", "--links", "content", site="site01")
        federation.run_command("grant", "study", "researcher@site03", site="site01")

        federation.run_command("project", "remove", "study", "survey/shared/second", site="site01")

        paths = [row["path"] for row in federation.list_rows("ls", "-r", "study:", site="site01")]
        result = federation.run_command("cat", "study:survey/private/target", site="site03", check=False)
        check_promise(result.returncode == 3, f"a member read {result.stdout!r} after the last link's removal; the project has {paths}")


run_reproduction(run_scenario)
