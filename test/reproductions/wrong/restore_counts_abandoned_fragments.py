"""P137, P156: `core restore` refuses a backup whose stripe no store has.

Every fragment of a stripe is deleted, and `fsck` makes the stores try to rebuild them.
Trigger: the cores and stores are killed while those rebuilds have their files open, and the stores restart. With --control, that is afterwards.
"""
import os
import shutil
import signal
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(5, "round_trip_ms = 200") as federation:
        def count_holders() -> int:
            return sum(any(federation.get_site_directory(site).glob("*/fragments/*/*")) for site in federation.sites)

        root = federation.write_files("survey", {"a": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        shutil.rmtree(root)
        backup_path = export_backup(federation, "first")
        for path in list(federation.sim_directory.glob("sites/*/*/fragments/*/*")):
            path.unlink()

        fsck = federation.start_command("fsck", site="site01", role="admin")
        try:
            assert wait_until(lambda: count_holders() >= 2, 30, 0.002), "the rebuilds did not overlap"
            if IS_CONTROL:
                time.sleep(5)
                assert wait_until(lambda: count_holders() == 0, 30, 0.002), "the rebuilds did not end"
            for site_status in federation.sites.values():
                for process in site_status["processes"]:
                    if process["role"] in ("core", "store"):
                        os.kill(process["pid"], signal.SIGSTOP)
        finally:
            fsck.kill()
            fsck.communicate()
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
            federation.inject_fault("kill", f"{site}-store")
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-store")
        time.sleep(8)
        print("stores with files:", count_holders())
        config_path = federation.get_site_directory("site02") / "config/core.toml"
        federation.run_command("core", "reset", "--config", config_path)
        result = federation.run_command("core", "restore", backup_path, "--config", config_path, check=False)
        assert IS_CONTROL or count_holders() >= 2, "the rebuilds ended before the restore"
        check_promise(b"1 of its stripes have been deleted" in result.stderr, f"the restore exits {result.returncode}: {result.stderr[:300]!r}")


run_reproduction(run_scenario)
