"""P23, P24, P54: a path that `protect` saved with exit code 0 is restored with the modes of its directories.

A private directory (mode 0700) is unreadable during one `protect`, which fails. After that is corrected, `protect` of a file in
it exits with code 0. A restore of that file must not create the directory with a wider mode.
With --control the directory is never unreadable.
"""
import os

from harness import IS_CONTROL, check_promise, drop_permission_overrides, run_reproduction, start_federation


def run_scenario() -> None:
    drop_permission_overrides()
    os.umask(0o022)
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"patients/names": b"names", "notes": b"notes"})
        (root / "patients").chmod(0o700)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        (root / "patients").chmod(0o700 if IS_CONTROL else 0)
        federation.run_command("protect", "survey:", site="site01", check=IS_CONTROL)
        (root / "patients").chmod(0o700)
        snapshot_id = federation.run_json("protect", "survey:patients/names", site="site01")["snapshot_id"]

        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "survey:patients/names", output_directory, "--snapshot", snapshot_id, site="site01")
        mode = (output_directory / "patients").stat().st_mode & 0o777
        check_promise(mode == 0o700, f"protect and fetch exited with code 0, but patients has mode {mode:04o}, expected 0700")


run_reproduction(run_scenario)
