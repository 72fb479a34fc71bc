"""Expected: after `archive` exits 0 the originals may be deleted, and the archived files stay in `ls`, `fetch` and mirrors.
Kind: loss
Trigger: the owner erases the originals in two steps: `shred FILE` or `truncate -s 0 FILE`, and 6 s later `rm -r`. Both files leave the listing,
`fetch` and `verify` exit 0 without them, and a reader's mirror deletes its good copies. Only the owner's `fetch --snapshot 0` finds them.
With --control the originals are only removed. Release 4 lists them again after the removal, so the fix has caused this.
Cause: storeLastHashes in internal/state/index/last_hashes.go records the overwritten content, which a background scan has indexed, as a
replacement, and findArchivedLeaf in internal/server/core/archived/resolver.go then hides the archived version.
"""
import os
import shutil
import subprocess
import time

from _mirror import list_files
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        files = {"runs/shredded": os.urandom(100_000), "runs/truncated": os.urandom(100_000), "runs/removed": b"row\n", "README": b"text\n"}
        root = federation.write_files("lab", files)
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.run_command("grant", "lab", "researcher@site02", site="site01")
        federation.run_command("archive", "lab:runs", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "lab:", output_directory, "--mirror", site="site02")
        if not IS_CONTROL:
            subprocess.run(["shred", root / "runs/shredded"], check=True)
            os.truncate(root / "runs/truncated", 0)
        time.sleep(6)
        shutil.rmtree(root / "runs")
        time.sleep(6)
        listing = federation.run_command("ls", "-r", "lab:", site="site01").stdout.decode().split()
        refresh = federation.run_command("fetch", "lab:", output_directory, "--mirror", site="site02", check=False)
        check_promise(
            set(listing) == set(files) == list_files(output_directory),
            f"ls has {listing}; the refresh exited {refresh.returncode} and left {sorted(list_files(output_directory))}",
        )


run_reproduction(run_scenario)
