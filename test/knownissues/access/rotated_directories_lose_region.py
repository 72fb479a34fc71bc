"""Expected (B30; docs/design/regions.md): a directory that is created at a restricted path and renamed keeps the region.

Kind: access

Trigger: a writer rotates the restricted directory (mkdir, write, rename) 150 times in 3 s on a local file system.
With --control it does so 40 times. With --scans it does so 40 times while `publish` scans, which is a rare race. With --staged
each directory is renamed to the restricted path and away again, and with --nested it is created in a new parent.

Cause (by reading): at every 64th entry of a path, Policy.pruneEntries (internal/server/agent/regions/inode_record.go) deletes the
entries whose inodes the index lacks, and recordCreatedDirectories records directories that no scan has indexed yet.
--scans: recordCreatedDirectories discards the inode that it has read if path == initialPath, and reads that path again later.
--staged: creationTracker.observeEvent begins to track only at IsCreation. --nested: the new parent has no watch yet.
"""
import os
import random
import sys
import threading
import time

from _regions import OWNER_SITE, count_outside_bytes, get_regions, get_site_settings
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

IS_STAGED, IS_NESTED = "--staged" in sys.argv, "--nested" in sys.argv
HAS_SCANS = "--scans" in sys.argv
ROTATION_COUNT = 3 if IS_STAGED or IS_NESTED else 40 if IS_CONTROL or HAS_SCANS else 150


def run_scenario() -> None:
    with start_federation(site_count=5, get_site_settings=get_site_settings) as federation:
        restricted_path = "run/patients" if IS_NESTED else "patients"
        root = federation.write_files("survey", {f"{restricted_path}/file": os.urandom(999)})
        (root / "done").mkdir()
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", f"survey:{restricted_path}", "--region", "north", site=OWNER_SITE)
        (root / restricted_path).rename(root / "done" / "first")
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        has_ended = threading.Event()

        def run_scans() -> None:
            while HAS_SCANS and not has_ended.is_set():
                federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE, check=False)

        scanner = threading.Thread(target=run_scans, daemon=True)
        scanner.start()
        for index in range(ROTATION_COUNT):
            if IS_NESTED:
                (root / "run").rmdir()
            created_path = root / ("staging" if IS_STAGED else restricted_path)
            created_path.mkdir(parents=True)
            (created_path / "file").write_bytes(os.urandom(999))
            created_path.rename(root / restricted_path) if IS_STAGED else None
            time.sleep(random.uniform(0, 0.04))
            (root / restricted_path).rename(root / "done" / str(index))
        has_ended.set()
        scanner.join()
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        paths = [path for path, region in get_regions(federation, "survey").items() if region != "north"]
        check_promise(not paths, f"{len(paths)} of {ROTATION_COUNT} files are outside north: {paths[:5]}; {count_outside_bytes(federation)}")


run_reproduction(run_scenario)
