#!/usr/bin/env python3
"""Run the reproductions against this checkout, and compare their verdicts with expected_failures.txt.

Exits with code 0 only if each listed script reports BROKEN and each other script reports HOLDS.
A failed setup is never expected.
"""

from __future__ import annotations

import argparse
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_ROOT = Path(__file__).resolve().parent
SOURCE_ROOT = SCRIPT_ROOT.parent.parent
COMMIT_BY_VARIABLE = {"FEDSTORE_PREVIOUS_BINARY": "35c7da3", "FEDSTORE_V2_BINARY": "cbb6760"}
SCRIPT_TIMEOUT_SECONDS = 1200
VERDICT_BY_EXIT_CODE = {0: "HOLDS", 1: "BROKEN"}


def build_binary(source_directory: Path, binary: Path) -> str:
    command = ["go", "build", "-o", str(binary), "./cmd/fedstore"]
    subprocess.run(command, cwd=source_directory, env=dict(os.environ, CGO_ENABLED="0"), check=True)
    return str(binary)


def create_environment(build_directory: Path) -> dict[str, str]:
    """Build the binaries that the environment does not already name."""
    environment = dict(os.environ, PYTHONPATH=str(SCRIPT_ROOT), FEDSTORE_SOURCE=str(SOURCE_ROOT))
    environment.update(PYTHONDONTWRITEBYTECODE="1", AWS_EC2_METADATA_DISABLED="true")
    build_directory.chmod(0o755)  # Some scripts run the binary as another user.
    if "FEDSTORE_BINARY" not in environment:
        environment["FEDSTORE_BINARY"] = build_binary(SOURCE_ROOT, build_directory / "fedstore")
    for variable, commit in COMMIT_BY_VARIABLE.items():
        if variable not in environment:
            source_directory = build_directory / commit
            source_directory.mkdir()
            archive = subprocess.check_output(["git", "archive", commit], cwd=SOURCE_ROOT)
            subprocess.run(["tar", "-xC", str(source_directory)], input=archive, check=True)
            environment[variable] = build_binary(source_directory, build_directory / f"fedstore-{commit}")
    return environment


def read_expected_verdicts() -> dict[str, set[str]]:
    """Map each name in expected_failures.txt to its permitted verdicts."""
    rows = (line.partition("#")[0].split() for line in (SCRIPT_ROOT / "expected_failures.txt").read_text().splitlines())
    return {row[0]: {"BROKEN", "HOLDS"} if row[1:] == ["intermittent"] else {"BROKEN"} for row in rows if row}


def run_script(path: Path, options: list[str], environment: dict[str, str], expected_verdicts: set[str]) -> bool:
    start_time = time.monotonic()
    command = ["timeout", "--kill-after=60", str(SCRIPT_TIMEOUT_SECONDS), sys.executable, str(path), *options]
    result = subprocess.run(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace")
    verdict = VERDICT_BY_EXIT_CODE.get(result.returncode, "SETUP FAILED")
    if not any(line.startswith(verdict) for line in result.stdout.splitlines()):
        verdict = "SETUP FAILED"
    is_expected = verdict in expected_verdicts
    detail = "" if verdict == "HOLDS" else " ".join(result.stdout.split())[-400:]
    label, duration = "ok" if is_expected else "UNEXPECTED", time.monotonic() - start_time
    print(f"{label} {verdict} {path.parent.name}/{path.stem} {duration:.0f}s {detail}", flush=True)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="names of scripts or of their directories; the default is all")
    parser.add_argument("--control", action="store_true", help="omit each script's trigger, so that all must hold")
    parser.add_argument("--parallel", type=int, default=max(1, (os.cpu_count() or 1) // 4))
    arguments = parser.parse_args()
    paths, expected_verdicts = sorted(SCRIPT_ROOT.glob("*/*.py")), read_expected_verdicts()
    known_names = {name for path in paths for name in (path.stem, path.parent.name)}
    if unknown_names := {*arguments.names, *expected_verdicts} - known_names:
        parser.error(f"no script has the names {sorted(unknown_names)}")
    paths = [path for path in paths if not arguments.names or {path.stem, path.parent.name} & set(arguments.names)]
    with tempfile.TemporaryDirectory() as build_directory, ThreadPoolExecutor(arguments.parallel) as executor:
        environment = create_environment(Path(build_directory))

        def check_script(path: Path) -> bool:
            if arguments.control:
                return run_script(path, ["--control"], environment, {"HOLDS"})
            return run_script(path, [], environment, expected_verdicts.get(path.stem, {"HOLDS"}))

        results = list(executor.map(check_script, paths))
    print(f"{sum(results)} of {len(results)} verdicts are as expected")
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
