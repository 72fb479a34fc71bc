"""P145: a slow disk costs only itself.

Trigger: each probe of one disk of a saved file takes 24 s, which makes the disk slow, but not failed. A file lease on the probe
file causes that delay. With --control, it is 2 s. The owner then appends to the file, adds another, and protects the collection.
"""
import contextlib
import fcntl
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from harness import IS_CONTROL, PromiseViolation, check_promise, run_reproduction, start_federation

OWNER = "site01"
PROBE_DELAY_SECONDS = 2 if IS_CONTROL else 24
PROTECT_TIMEOUT_SECONDS = 150


@contextlib.contextmanager
def delay_writes(path: Path, delay_seconds: float) -> Iterator[None]:
    """Block each open of path for writing for delay_seconds, until the block exits."""
    stop_event = threading.Event()

    def hold_leases() -> None:
        with path.open("rb") as file:
            while not stop_event.wait(0.0001):
                with contextlib.suppress(BlockingIOError):
                    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
                    while fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_RDLCK and not stop_event.wait(0.02):
                        pass
                    stop_event.wait(delay_seconds)
                    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_UNLCK)

    signal.signal(signal.SIGIO, signal.SIG_IGN)
    thread = threading.Thread(target=hold_leases)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"log": os.urandom(6_000_000)})
        federation.run_command("publish", root, "--name", "survey", site=OWNER)
        federation.run_command("protect", "survey:", site=OWNER)
        fragment = federation.list_rows("stripe", "list", site=OWNER, role="admin")[0]["fragments"][0]
        disk = next(disk for disk in federation.sites[fragment["site"]]["disks"] if str(disk["id"]) == str(fragment["disk"]))
        with (root / "log").open("ab") as file:
            file.write(b"another line\n")
        (root / "unrelated").write_bytes(os.urandom(3000))
        with delay_writes(Path(disk["path"]) / "fedstore-probe", PROBE_DELAY_SECONDS):
            start_time = time.monotonic()
            try:
                result = federation.run_command("protect", "survey:", site=OWNER, check=False, timeout_seconds=PROTECT_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                raise PromiseViolation(f"protect has not returned after {PROTECT_TIMEOUT_SECONDS} s") from None
            finally:
                print(f"after {time.monotonic() - start_time:.1f} s, warnings:", federation.run_json("status", site=OWNER, role="admin")["warnings"])
        check_promise(result.returncode == 0, f"protect exited with code {result.returncode}: {result.stderr[-400:]!r}")


run_reproduction(run_scenario)
