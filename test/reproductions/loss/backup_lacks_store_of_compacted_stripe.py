"""G3, P4: a file that was saved before a backup, and never released, is readable after the restore of that backup.

Trigger: a site joins after the export, and an erasure moves the file to a stripe with a group there. Every replica and
every later backup is lost. With --control, the export follows the admission.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "1s"') as federation:
        content = os.urandom(300_000)
        root = federation.write_files("survey", {"kept": content, "released": os.urandom(300_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("sim", "add-site", "--dir", federation.sim_directory, "site06")
        if IS_CONTROL:
            federation.sites = federation.get_sites()
            backup_path = export_backup(federation, "after")
        federation.run_command("unprotect", "survey:released", site="site01")
        if not wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:released", site="site01"), 60):
            raise RuntimeError("the released copy is still listed after 60 s")
        federation.run_command("compact", "survey", site="site01")
        if not list(federation.get_site_directory("site06").glob("*/fragments/*/*")):
            raise RuntimeError("the new stripe has no group at site06")
        shutil.rmtree(root)
        federation.inject_fault("kill", "site06-core")
        restore_backup(federation, backup_path, "--source-only", deletes_replicas=True)
        result = federation.run_command("cat", "survey:kept", "--snapshot", 1, "--timeout", "20s", site="site01", check=False)
        check_promise(result.stdout == content, f"cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
