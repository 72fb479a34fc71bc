"""P150, P156: after `login --replace`, a profile works in a new federation of one site.

A user has made changes in a pilot federation, and then logs in to a new one with the same profile directory.
With --control the profile has made no change in the pilot federation.
"""
import tempfile
from pathlib import Path

from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation

PROJECT_COUNT = 0 if IS_CONTROL else 40


def log_in(federation: Federation, profile_directory: Path) -> None:
    token_path = federation.work_directory / "token"
    token_path.write_bytes(federation.run_command("user", "add", "alice", site="site01", role="admin").stdout)
    federation.run_command("login", "--token-file", token_path, "--replace", "--profile", profile_directory)


def run_scenario() -> None:
    with tempfile.TemporaryDirectory() as home_directory:
        profile_directory = Path(home_directory) / "profile"
        with start_federation(site_count=1) as pilot:
            log_in(pilot, profile_directory)
            for index in range(PROJECT_COUNT):
                pilot.run_command("project", "create", f"pilot{index}", "--profile", profile_directory)
        with start_federation(site_count=1) as federation:
            log_in(federation, profile_directory)
            for command in (["project", "create", "paper"], ["ls"]):
                result = federation.run_command(*command, "--profile", profile_directory, "--timeout", "10s", check=False)
                check_promise(
                    result.returncode == 0,
                    f"`login --replace` exited with code 0, but `{' '.join(command)}` with code {result.returncode}: {result.stderr!r}",
                )


run_reproduction(run_scenario)
