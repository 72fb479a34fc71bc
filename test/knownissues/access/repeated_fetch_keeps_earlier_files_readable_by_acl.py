"""Expected: a repeated fetch restricts a directory to its source's mode, as 359f116d did.

Kind: access. It needs root and setfacl.

Trigger: a fetch without --mirror writes into a directory whose default ACL names another user. The owner changes a source directory from
0750 to 0700. The repeated fetch exits 0, and that user still reads the earlier files. With --control the directory has mode 0700 from the start.

Cause: restrictMode (internal/fetch/destination/directory.go) keeps the mask of each existing directory, so that a restore does not end
the sharing of live data. The index has mode 0700 in both cases.
"""
import subprocess
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def is_readable_by_other_user(path: Path) -> bool:
    return subprocess.run(["cat", path], user="nobody", group="nogroup", extra_groups=[], capture_output=True, check=False).returncode == 0


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        federation.work_directory.chmod(0o755)
        shared_directory = federation.create_output_directory()
        subprocess.run(["setfacl", "-m", "u:nobody:rx,d:u:nobody:rx", shared_directory], check=True)
        output_directory = shared_directory / "survey"
        for path, directory_mode in (("clinic/earlier.csv", 0o700 if IS_CONTROL else 0o750), ("clinic/patients.csv", 0o700)):
            root = federation.write_files("survey", {path: b"private"})
            root.chmod(0o750)
            (root / "clinic").chmod(directory_mode)
            (root / path).chmod(0o640)
            federation.run_command("publish", root, "--name", "survey", site="site01")
            federation.run_command("fetch", "survey:", output_directory, site="site01")
        check_promise(
            not is_readable_by_other_user(output_directory / "clinic/earlier.csv"),
            "source directory clinic has mode 0700, but user nobody still reads clinic/earlier.csv",
        )


run_reproduction(run_scenario)
