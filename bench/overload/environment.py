"""The variables of one machine, its records and its commands. docs/performance/many-owners.md lists the variables."""

from __future__ import annotations

import json
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import exchange

HOSTS = os.environ["HOSTS"].split()
MACHINE_INDEX = int(os.environ["MACHINE_INDEX"])
MACHINES_PER_SITE = int(os.environ.get("MACHINES_PER_SITE", "1"))
SITE_COUNT = len(HOSTS) // MACHINES_PER_SITE
SITE_INDEX, INDEX_IN_SITE = divmod(MACHINE_INDEX, MACHINES_PER_SITE)
LOST_SITE_COUNT = int(os.environ.get("LOST_SITE_COUNT", "0"))
STATE_DIRECTORY = Path(os.environ["STATE_DIRECTORY"])
DATA_DIRECTORY = Path(os.environ.get("DATA_DIRECTORY", STATE_DIRECTORY / "data"))
LOG_DIRECTORY = Path(os.environ["LOG_DIRECTORY"])
FEDSTORE = os.environ["FEDSTORE"]
GENERATOR = os.environ["GENERATOR"]
exchange_client = exchange.Client(HOSTS[0])
record_lock = threading.Lock()


def get_site_name(index: int) -> str:
    return f"site{index % SITE_COUNT + 1:02d}"


def list_local_numbers(count: int) -> range:
    """Return those of a site's first count owners whose agents run on this machine."""
    return range(INDEX_IN_SITE, count, MACHINES_PER_SITE)


def wait_for_all_machines(name: str) -> None:
    exchange_client.wait_at_barrier(name, len(HOSTS) - LOST_SITE_COUNT * MACHINES_PER_SITE)


def write_record(**fields: object) -> None:
    with record_lock, open(LOG_DIRECTORY / f"machine{MACHINE_INDEX}.jsonl", "a") as records:
        print(json.dumps({"site": SITE_INDEX, "machine": MACHINE_INDEX, **fields}, separators=(",", ":")), file=records)


def run_command(profile: str, *arguments: object, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
    return subprocess.run([FEDSTORE, "--profile", str(STATE_DIRECTORY / profile), *map(str, arguments)], input=stdin, capture_output=True)


def require_command(profile: str, *arguments: object, stdin: bytes = b"") -> bytes:
    result = run_command(profile, *arguments, stdin=stdin)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with code {result.returncode}: {result.stderr[-300:]!r}")
    return result.stdout


def time_command(label: str, operation: str, profile: str, *arguments: object, start: float = 0) -> subprocess.CompletedProcess[bytes]:
    start = start or time.time()
    result = run_command(profile, *arguments)
    error = result.stderr[-400:].decode(errors="replace") if result.returncode else ""
    write_record(label=label, operation=operation, profile=profile, start=start, end=time.time(), exit_code=result.returncode, error=error)
    return result


def run_concurrently(function: Callable[[int], object], numbers: Iterable[int], worker_count: int = 1000) -> None:
    with ThreadPoolExecutor(worker_count) as executor:
        list(executor.map(function, numbers))
