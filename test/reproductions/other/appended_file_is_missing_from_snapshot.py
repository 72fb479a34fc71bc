"""P23, P59: a file that only grows is saved to its scanned length.

Trigger: two processes append to one file each without a pause, with O_DIRECT, or with --buffered by ordinary writes.
With --control they pause for 10 ms after each write. It also holds with FEDSTORE_BINARY set to cbb6760.
"""
import mmap
import multiprocessing
import os
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

IS_BUFFERED = "--buffered" in sys.argv or IS_CONTROL
ROUND_COUNT = 20
MAX_FILE_SIZE = 30_000_000


def append_records(path: Path) -> None:
    record = mmap.mmap(-1, 16 if IS_BUFFERED else 4096)
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | (0 if IS_BUFFERED else os.O_DIRECT))
    for _ in range(MAX_FILE_SIZE // len(record)):
        os.write(descriptor, record)
        if IS_CONTROL:
            time.sleep(0.01)


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"README": b"text"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        failures = []
        for _ in range(ROUND_COUNT):
            federation.write_files("survey", {"a.log": b"", "b.log": b""})
            paths = list(root.glob("*.log"))
            writers = [multiprocessing.get_context("fork").Process(target=append_records, args=(path,)) for path in paths]
            for writer in writers:
                writer.start()
            try:
                assert wait_until(lambda: all(path.stat().st_size for path in paths), 10, 0.01), "a writer did not start"
                result = federation.run_command("protect", "survey:", site="site01", check=False)
            finally:
                for writer in writers:
                    writer.kill()
                    writer.join()
            if result.returncode:
                failures.append(f"exit code {result.returncode}: {result.stdout!r} {result.stderr!r}")
        check_promise(not failures, f"{len(failures)} of {ROUND_COUNT} protects failed, first {failures[:1]}")


run_reproduction(run_scenario)
