"""P16, P132, B20: damage that a store has found is corrected or reported, also across an absence of its disk.

`fsck` finds a flipped bit while the store cannot write, as on a full disk, and `status` warns. Trigger: the disk is
absent for 12 s, as for a remount or a resize, before the write failure ends. With --control it stays attached.
If `status` then shows full margin and no warning, the promised failure must lose nothing.
"""
import os
import resource
import time
from pathlib import Path
from typing import Any

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation, wait_until

ABSENCE_SECONDS = 12
WARNING_TIMEOUT_SECONDS = 130
CORRECTION_TIMEOUT_SECONDS = 40
# Writes of a fragment fail with EFBIG, which the store handles like ENOSPC. Its state files and log are smaller.
MAX_FILE_SIZE = 200_000


def run_scenario() -> None:
    with start_federation() as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        def has_failed_correction() -> bool:
            return any(warning["kind"] == "correction_failed" for warning in get_status()["warnings"])

        root = federation.write_files("survey", {"a": os.urandom(3_000_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
        site, *lost_sites = sorted({fragment["site"] for fragment in stripe["fragments"]})[-3:]
        disk_ids = [fragment["disk"] for fragment in stripe["fragments"] if fragment["site"] == site]
        disk_paths = {disk["id"]: Path(disk["path"]) for disk in federation.sites[site]["disks"]}
        wiped_id, _, flipped_id = disk_ids  # With only one stripe, the cores' probes would find a flip in a data fragment.
        disk_path = disk_paths[flipped_id]
        fragment_path = disk_path / "fragments" / "0" / str(stripe["id"])
        intact_content = fragment_path.read_bytes()
        process_id = next(process["pid"] for process in federation.sites[site]["processes"] if process["role"] == "store")
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (MAX_FILE_SIZE, resource.RLIM_INFINITY))
        with fragment_path.open("r+b") as fragment_file:
            os.pwrite(fragment_file.fileno(), bytes([intact_content[100_000] ^ 1]), 100_000)
        federation.run_command("fsck", site="site01", role="admin", check=False)
        assert wait_until(has_failed_correction, 30, 1), "no correction has failed"

        if not IS_CONTROL:
            (disk_path / "fragments").rename(disk_path / "detached")
            time.sleep(ABSENCE_SECONDS)
            (disk_path / "detached").rename(disk_path / "fragments")
            time.sleep(5)
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
        wait_until(lambda: fragment_path.exists() and fragment_path.read_bytes() == intact_content, CORRECTION_TIMEOUT_SECONDS)
        if not IS_CONTROL:
            wait_until(lambda: not get_status()["warnings"], WARNING_TIMEOUT_SECONDS, 2)
        status = get_status()
        print(f"stripes: {status['stripes']}; warnings: {status['warnings']}")
        if not IS_CONTROL and (status["warnings"] or status["stripes"]["degraded"]):
            return

        federation.inject_fault("kill", "site01-agent")
        for lost_site in lost_sites:
            federation.inject_fault("destroy", lost_site)
        federation.inject_fault("wipe-disk", site, wiped_id)
        output_directory = federation.create_output_directory()
        result = federation.run_command("fetch", "survey:", output_directory, "--timeout", "15s", site="site01", check=False)
        check_promise(
            hash_tree(output_directory) == hash_tree(root),
            f"status showed by_margin {status['stripes']['by_margin']} and no warning; after the loss of two "
            f"sites and one disk, fetch exited with code {result.returncode}: {result.stderr[-250:]!r}",
        )


run_reproduction(run_scenario)
