"""P75, P77: `project update` shares no directory that was neither named nor is the target of a link.

data/raw -> ../raw is added with --links content, and a backup is taken. The owner deletes the link, and an update drops it with raw.
Later the owner writes a new file to raw, and updates again. Trigger: the backup is restored in between. With --control it is not.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["data/notes", "raw/patients"]})
        for path, text in {"data/raw": "../raw"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        backup_path = export_backup(federation, "linked")
        (root / "data/raw").unlink()
        federation.run_command("project", "update", "study", site="site01")
        if not IS_CONTROL:
            restore_backup(federation, backup_path)
            federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.write_files("survey", {"raw/written_later": b"later"})
        federation.run_command("project", "update", "study", site="site01")
        paths = [row["path"] for row in federation.list_rows("ls", "-r", "study:", site="site01")]
        result = federation.run_command("cat", "study:survey/raw/written_later", site="site02", check=False)
        check_promise(result.returncode == 3, f"no link leads to raw, but the project has {paths}, and a member read {result.stdout!r}")


run_reproduction(run_scenario)
