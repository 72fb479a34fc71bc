#!/usr/bin/env python3
"""Run the scripts that show open bugs. Each is expected to fail.

Exits with code 0 only if every selected script reports BROKEN, or HOLDS under --control. Replace a script that holds with a Go test.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
SOURCE_DIRECTORY = ROOT.parent.parent
SCRIPT_TIMEOUT_SECONDS = 1000
RELEASED_COMMITS = {"FEDSTORE_V3_BINARY": "6960906", "FEDSTORE_V4_BINARY": "359f116d"}


def build_binary(source_directory: Path, binary: Path) -> str:
    subprocess.run(["go", "build", "-o", binary, "./cmd/fedstore"], cwd=source_directory, env=dict(os.environ, CGO_ENABLED="0"), check=True)
    return str(binary)


def create_environment(build_directory: Path, scripts: list[Path]) -> dict[str, str]:
    """Build this tree, and each release that one of scripts names, unless its variable is set."""
    environment = dict(os.environ, PYTHONDONTWRITEBYTECODE="1", AWS_EC2_METADATA_DISABLED="true", FEDSTORE_SOURCE=str(SOURCE_DIRECTORY))
    environment["PYTHONPATH"] = os.pathsep.join([str(ROOT / "harness"), str(ROOT.parent / "powerloss")])
    build_directory.chmod(0o755)  # Some scripts run the binary as another user.
    if "FEDSTORE_BINARY" not in environment:
        environment["FEDSTORE_BINARY"] = build_binary(SOURCE_DIRECTORY, build_directory / "fedstore")
    for variable, commit in RELEASED_COMMITS.items():
        if variable not in environment and any(variable in script.read_text() for script in scripts):
            (build_directory / commit).mkdir()
            archive = subprocess.check_output(["git", "archive", commit], cwd=SOURCE_DIRECTORY)
            subprocess.run(["tar", "-xC", build_directory / commit], input=archive, check=True)
            environment[variable] = build_binary(build_directory / commit, build_directory / f"fedstore-{commit}")
    return environment


def run_script(script: Path, options: list[str], environment: dict[str, str]) -> str:
    """Print and return the verdict: HOLDS, BROKEN or SETUP FAILED."""
    command = ["timeout", "--kill-after=60", str(SCRIPT_TIMEOUT_SECONDS), sys.executable, str(script), *options]
    result = subprocess.run(command, cwd=SOURCE_DIRECTORY, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    verdict = {0: "HOLDS", 1: "BROKEN"}.get(result.returncode)
    if verdict is None or verdict not in result.stdout:
        verdict = "SETUP FAILED"
    print(verdict, script.relative_to(ROOT), " ".join(result.stdout.split())[-300:], flush=True)
    return verdict


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names of scripts without .py; the default is all")
    parser.add_argument("--control", action="store_true", help="omit each script's trigger")
    parser.add_argument("--parallel", type=int, default=max(1, (os.cpu_count() or 1) // 4))
    arguments = parser.parse_args()
    scripts = sorted(script for script in ROOT.glob("*/*.py") if script.parent.name != "harness")
    if unknown_names := set(arguments.names) - {script.stem for script in scripts}:
        parser.error(f"unknown names: {sorted(unknown_names)}")
    scripts = [script for script in scripts if not arguments.names or script.stem in arguments.names]
    options, expected = (["--control"], "HOLDS") if arguments.control else ([], "BROKEN")
    with tempfile.TemporaryDirectory() as build_directory, ThreadPoolExecutor(arguments.parallel) as executor:
        environment = create_environment(Path(build_directory), scripts)
        verdicts = list(executor.map(lambda script: run_script(script, options, environment), scripts))
    print(f"{verdicts.count(expected)} of {len(verdicts)} scripts report {expected}, as expected")
    return int(verdicts.count(expected) != len(verdicts))


if __name__ == "__main__":
    sys.exit(main())
