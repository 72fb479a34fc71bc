"""Promise (docs/reference/fetch.md, "Modes and times" and "Another job's fetch"): a repeated fetch restores the modes and mtimes of directories.

Kind: wrong (both fetches exit 0; about half of the directories keep mode 0750 instead of 0550, and the current time).

Trigger: a restore of an archived tree into its published directory is killed, a scan indexes the unfinished directories, and
two fetches then run at the same time. With --control, only one runs.

Cause (inferred): the first fetch that finishes a directory removes its marker. The other one finds none in loadMarker
(internal/fetch/destination/directory_marker.go), and sets the indexed attributes of the unfinished directory.
"""
import os
import shutil
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site01"


def read_attributes(root: Path) -> dict[Path, tuple[int, int]]:
    return {path: (path.lstat().st_mode, path.lstat().st_mtime_ns) for path in root.rglob("*")}


def run_scenario() -> None:
    with start_federation(5, "round_trip_ms = 4\nindex_shards = 1") as federation:
        files = {f"raw/a{index // 8}/b{index % 8}/data": os.urandom(18000) for index in range(64)}
        root = federation.write_files("survey", {"README": b"survey", **files})
        for path in root.rglob("*"):
            path.chmod(0o550)
            os.utime(path, (1e9, 1e9))
        expected = read_attributes(root)
        federation.run_command("publish", root, "--name", "survey", site=SITE)
        federation.run_command("archive", "survey:raw", site=SITE)
        shutil.rmtree(root / "raw")
        federation.run_command("publish", root, "--name", "survey", site=SITE)
        with federation.start_command("fetch", "survey:", root, site=SITE) as killed_fetch:
            wait_until((root / "raw/a3").exists, 30, 0.0005)
            killed_fetch.kill()
        federation.run_command("publish", root, "--name", "survey", site=SITE)
        fetches = [federation.start_command("fetch", "survey:", root, site=SITE) for _ in range(1 if IS_CONTROL else 2)]
        exit_codes = [fetch.wait(120) for fetch in fetches]
        actual = read_attributes(root)
        wrong_count = sum(actual.get(path) != attributes for path, attributes in expected.items())
        check_promise(wrong_count == 0, f"the fetches exited {exit_codes}, and {wrong_count} entries have other attributes")


run_reproduction(run_scenario)
