"""P25, P34: a `protect` that commits no snapshot does not keep released data past its retention period.

Trigger: a `protect --retain-until` that includes a released file fails, because a new file exceeds the pledges.
With --control, the failing command names only the new file.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5, get_site_settings=lambda number: 'disk_count = 4\npledge = "20MiB"') as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(10_000)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("unprotect", "survey:a", site="site01")
        federation.write_files("survey", {"large": os.urandom(100_000_000)})
        operand = "survey:large" if IS_CONTROL else "survey:"
        protect = federation.run_command("protect", operand, "--retain-until", "2200-01-01", "--timeout", "15s", site="site01", check=False)
        if protect.returncode == 0 or len(federation.list_rows("snapshot", "list", "survey", site="site01")) != 1:
            raise RuntimeError(f"protect exited with code {protect.returncode}, expected a failure without a snapshot: {protect.stderr!r}")
        is_released = "delete_after" in federation.run_json("stat", "survey:a", site="site01")
        release = federation.run_command("unprotect", "survey:a", site="site01", check=False)
        check_promise(
            is_released and release.returncode == 0,
            f"protect exited with code {protect.returncode}; is_released is {is_released}, "
            f"and another unprotect exited with code {release.returncode}: {release.stderr[-200:]!r}")


run_reproduction(run_scenario)
