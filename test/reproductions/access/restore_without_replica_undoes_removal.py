"""B27, P73: after `project remove`, no member reads the file.

Trigger: every replica is lost, a backup from before the removal is restored, and the owner grants the project again.
With --control, the replicas survive.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        secret = os.urandom(5000)
        root = federation.write_files("survey", {"public": b"public", "secret": secret})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("project", "remove", "study", "survey/secret", site="site01")
        if federation.run_command("cat", "study:survey/secret", site="site02", check=False).returncode != 3:
            raise RuntimeError("the removed file is not denied before the restore")
        restore_backup(federation, backup_path, deletes_replicas=not IS_CONTROL)
        grant = federation.run_command("grant", "study", "researcher@site02", site="site01", check=IS_CONTROL)
        if b"--confirm-restored-files" in grant.stderr:
            result = federation.run_command("cat", "study:survey/secret", site="site02", check=False)
            check_promise(result.stdout != secret, "the member reads the removed file after a refused grant")
            federation.run_command("project", "remove", "study", "survey/secret", site="site01")
            federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("cat", "study:survey/public", site="site02")
        result = federation.run_command("cat", "study:survey/secret", site="site02", check=False)
        check_promise(result.stdout != secret, "the member reads the removed file")


run_reproduction(run_scenario)
