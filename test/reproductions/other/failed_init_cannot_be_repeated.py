"""P158, P150: `init` and `site add-node` can be run again after a failed run.

Trigger: the first run cannot create its configuration directory. With --control, that run is omitted.
"""
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def list_disk_flags(machine: Path) -> list[str]:
    flags = [f"--{flag}={machine}/{flag}{number}" for flag in ("metadata-disk", "disk") for number in range(2)]
    return [*flags, "--allow-shared-device"]


def run_scenario() -> None:
    with start_federation(5) as federation:
        work = federation.work_directory
        unwritable_directory = work / "unwritable"
        unwritable_directory.symlink_to(work / "absent" / "directory")  # Unlike a mode, this also stops root.

        def run_commands(config_directory: Path) -> list[str]:
            """Return the error of each command that fails."""
            results = [
                federation.run_command(
                    "--profile", work / "admin", "init", "--site", "north", "--host", "127.0.0.1", "--region", "valley",
                    "--pledge", "1GB", "--config-dir", config_directory, *list_disk_flags(work / "north"), check=False),
                federation.run_command(
                    "site", "add-node", "store", "--name", "store2", "--host", federation.sites["site02"]["host"],
                    "--port", 7502, "--config", config_directory / "store2.toml", *list_disk_flags(work / "store2"),
                    site="site02", role="admin", check=False),
            ]
            return [result.stderr.decode().strip() for result in results if result.returncode]

        if not IS_CONTROL and len(run_commands(unwritable_directory)) != 2:
            raise RuntimeError("a command succeeded with an unwritable configuration directory")
        errors = run_commands(work / "config")
        check_promise(not errors, f"with a writable configuration directory: {errors}")


run_reproduction(run_scenario)
