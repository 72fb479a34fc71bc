"""P57, P156: `fetch --dry-run` counts an entry that cannot be fetched in failed_count, as for missing and withdrawn ones.

A saved empty directory is released, and its copy is deleted after the retention period. The dry run of the snapshot's restore
must agree with the restore. The control does not release it.
"""
import json

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "2s"') as federation:
        root = federation.write_files("survey", {"a": b"1"})
        (root / "empty").mkdir()
        federation.run_command("publish", root, "--name", "survey", site="site01")
        snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]

        def restore_snapshot(*flags: str) -> tuple[int, int, int]:
            arguments = ["fetch", "survey:", federation.create_output_directory(), "--snapshot", snapshot_id, "--json", *flags]
            result = federation.run_command(*arguments, site="site01", check=False)
            counts = json.loads(result.stdout)
            return result.returncode, counts["file_count"], counts["failed_count"]

        if not IS_CONTROL:
            federation.run_command("unprotect", "survey:empty", site="site01")
            assert wait_until(lambda: restore_snapshot()[0] == 3, 60, 1)
        planned, actual = restore_snapshot("--dry-run"), restore_snapshot()
        check_promise(planned == actual, f"(exit code, file_count, failed_count) is {planned} in the dry run, but {actual} in the restore")


run_reproduction(run_scenario)
