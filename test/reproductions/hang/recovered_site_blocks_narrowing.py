"""B8, P45, P158: a site that is gone for good can be expelled, so that it does not block a narrowing forever.

site07 joins, receives a group in a compaction, and is destroyed after a restore. Trigger: the backup precedes its
admission, so that only the durability group knows the site. With --control, the backup follows the admission.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(6, 'round_trip_ms = 4\nretention_period = "1s"', get_site_settings) as federation:
        def release_file() -> None:
            federation.run_command("unprotect", "survey:released", site="site01")
            assert wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:released", site="site01"), 60)
            federation.run_command("compact", "survey", site="site01")

        root = federation.write_files("survey", {"kept": os.urandom(30_000_000), "released": os.urandom(300_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        federation.run_command("sim", "add-site", "site07", "--dir", federation.sim_directory, "--region=valley")
        original_sites = list(federation.sites)
        if IS_CONTROL:
            federation.sites = federation.get_sites()
            backup_path = export_backup(federation, "after")
        release_file()
        assert list(federation.get_site_directory("site07").glob("*/fragments/*/*")), "site07 has no group"
        if not IS_CONTROL:
            federation.inject_fault("kill", "site07-core")
        restore_backup(federation, backup_path, "--source-only")
        federation.inject_fault("destroy", "site07")
        restore_id = federation.run_json("status", site="site01", role="admin")["restore"]["id"]
        for site in original_sites:
            federation.run_command("stripe", "approve-release", restore_id, site=site, role="admin")
        time.sleep(12)
        for command in ("declare-lost", "expel"):
            results = [federation.run_command("site", command, "site07", site=site, role="admin", check=False) for site in original_sites]
            print(f"site {command}: exit codes {[result.returncode for result in results]}: {results[0].stderr[-200:]!r}")
        time.sleep(10)
        release_file()
        (root / "released").unlink()
        for _ in range(2):
            result = federation.run_command("protect", "survey:", "--region", "north", "--timeout", "20s", site="site01", check=False)
        check_promise(result.returncode == 0, f"the narrowing exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
