"""G3, P4, P140: a file that was saved before a backup, and never released, is readable after each restore of that backup.

The collection was narrowed from valley to north. After the backup, site06 joins both, and an erasure moves the file to
a stripe with a group there. Trigger: the backup is restored twice. With --control, the collection was in north from the start.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number >= 2)}"


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nretention_period = "1s"', get_site_settings) as federation:
        content = os.urandom(3_000_000)
        root = federation.write_files("survey", {"kept": content, "released": os.urandom(300_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north" if IS_CONTROL else "valley", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("sim", "add-site", "site06", "--dir", federation.sim_directory, "--region=valley", "--region=north")
        federation.run_command("unprotect", "survey:released", site="site01")
        assert wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:released", site="site01"), 60)
        federation.run_command("compact", "survey", site="site01")
        assert list(federation.get_site_directory("site06").glob("*/fragments/*/*")), "the new stripe has no group at site06"
        shutil.rmtree(root)
        federation.inject_fault("kill", "site06-core")
        for restore_number in (1, 2):
            restore_backup(federation, backup_path, "--source-only")
            result = federation.run_command("cat", "survey:kept", "--snapshot", 1, "--timeout", "20s", site="site01", check=False)
            print(f"restore {restore_number}: cat exited with code {result.returncode}; stripes:",
                  [(row["id"], row["state"]) for row in federation.list_rows("stripe", "list", site="site01", role="admin")])
            check_promise(result.stdout == content, f"after restore {restore_number}, cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
