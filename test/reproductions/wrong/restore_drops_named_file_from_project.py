"""P137, P77: after a restore, the repeated `project update` pins the newer version of a file that was added by name.

The file is in the project both in the backup and at the failure; an update has replaced its version in between.
Trigger: it was added by name. With --control, its directory was added.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"results/a": b"first", "results/b": b"unchanged"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        operands = ["survey:results"] if IS_CONTROL else ["survey:results/a", "survey:results/b"]
        federation.run_command("project", "add", "study", *operands, site="site01")
        backup_path = export_backup(federation, "earlier")
        federation.write_files("survey", {"results/a": b"second"})
        federation.run_command("project", "update", "study", site="site01")
        time.sleep(3)
        restore_backup(federation, backup_path)

        # The restore prints: "repeat its 'project add' or 'project update'".
        update = federation.run_command("project", "update", "study", site="site01")

        paths = [row["path"] for row in federation.list_rows("ls", "-r", "study:", site="site01") if row["type"] == "file"]
        check_promise(paths == ["survey/results/a", "survey/results/b"], f"the update printed {update.stdout!r}, and the project has {paths}")


run_reproduction(run_scenario)
