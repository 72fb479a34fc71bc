"""G3, P4: a file that was saved before a backup, and never released, is readable after the restore of that backup.

An erasure moves the file to a stripe that the backup lacks. Trigger: every fragment disk is then replaced, one at a time.
With --control, the disks stay.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nretention_period = "1s"', lambda _: "disk_count = 3") as federation:
        content = os.urandom(300_000)
        root = federation.write_files("survey", {"kept": content, "released": os.urandom(300_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("unprotect", "survey:released", site="site01")
        if not wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:released", site="site01"), 60):
            raise RuntimeError("the released copy is still listed after 60 s")
        federation.run_command("compact", "survey", site="site01")
        shutil.rmtree(root)
        for site in [] if IS_CONTROL else federation.sites:
            config_path = federation.get_site_directory(site) / "config" / "store.toml"
            for disk in federation.list_rows("disk", "list", site=site, role="admin"):
                federation.run_command(
                    "disk", "replace", disk["id"], disk["path"] + "-new", "--config", config_path, site=site, role="admin")
        copy_count = len(list(federation.sim_directory.glob("sites/*/*/manifests/*")))
        restore_backup(federation, backup_path, "--source-only", deletes_replicas=True)
        result = federation.run_command("cat", "survey:kept", "--snapshot", 1, "--timeout", "30s", site="site01", check=False)
        check_promise(
            result.stdout == content,
            f"the disks had {copy_count} manifests, and cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
