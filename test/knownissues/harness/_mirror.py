"""Helpers of the reproductions for `fetch --mirror`."""

import contextlib
import os
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import Federation, wait_until

STATE_DIRECTORY_NAME = ".fedstore-mirror"


def list_files(root: Path) -> set[str]:
    """Return the relative paths of the files under root, without the mirror's state."""
    paths: set[str] = set()
    for directory, directory_names, file_names in os.walk(root):
        if STATE_DIRECTORY_NAME in directory_names:
            directory_names.remove(STATE_DIRECTORY_NAME)
        paths.update(os.path.relpath(os.path.join(directory, name), root) for name in file_names)
    return paths


def has_opened_records(process_id: int) -> bool:
    """Report whether the process has opened the mirror's log, which follows the first page of its listing."""
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
            if os.readlink(descriptor).endswith(f"{STATE_DIRECTORY_NAME}/records"):
                return True
    return False


@contextlib.contextmanager
def pause_mirror_in_listing(federation: Federation, target: str, output_directory: Path, site: str) -> Iterator[subprocess.Popen[bytes]]:
    """Start a refresh, and keep it stopped after its first page until the block exits."""
    process = federation.start_command("fetch", target, output_directory, "--mirror", "--timeout", "3m", site=site)
    try:
        if not wait_until(lambda: has_opened_records(process.pid), 60, interval_seconds=0.001):
            raise RuntimeError("the refresh did not open its records within 60 s")
        process.send_signal(signal.SIGSTOP)
        yield process
    finally:
        process.send_signal(signal.SIGCONT)


def create_long_listing(top_directories: list[str], file_count: int) -> dict[str, bytes]:
    """Return file_count files for each top directory, with paths of about 1 KiB, so that few files exceed the stream's window."""
    middle = "/".join(["d" * 240] * 3)
    return {f"{top}/{middle}/{number:06d}-{'f' * 230}": b"%s %d" % (top.encode(), number) for top in top_directories for number in range(file_count)}
