"""What runs beside the jobs: the machine's counters, small requests, and the load on the index."""

from __future__ import annotations

import itertools
import json
import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from deployment import PROBE_CONTENT
from environment import FEDSTORE, SITE_COUNT, SITE_INDEX, get_site_name, run_command, time_command, write_record

INTERFACE = os.environ.get("INTERFACE", "eth0")
LOOKUP_RATE = int(os.environ.get("LOOKUP_RATE", "20000"))
CHANGE_RATE = int(os.environ.get("CHANGE_RATE", "5000"))
INDEX_WINDOW_SECONDS = 15


def read_process_counters() -> dict[str, object]:
    """Return the CPU time and memory of each role in this network namespace. Clients count once they have ended."""
    namespace, times = os.readlink("/proc/self/ns/net"), os.times()
    cpu_ticks: Counter[str] = Counter(client=round(100 * (times.children_user + times.children_system)))
    rss_pages: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            arguments = (process / "cmdline").read_bytes().decode(errors="replace").split("\0")
            if arguments[:2] == [FEDSTORE, "serve"] and os.readlink(process / "ns/net") == namespace:
                fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
                cpu_ticks[arguments[2]] += int(fields[11]) + int(fields[12])
                rss_pages[arguments[2]] += int(fields[21])
        except OSError:
            continue  # The process has ended.
    return {"cpu_ticks": cpu_ticks, "rss_pages": rss_pages}


def record_counters(_: float) -> None:
    interfaces = {line.split(":")[0].strip(): line.split(":")[1].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]}
    names, values = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    write_record(
        operation="sample",
        start=time.time(),
        cpu=[int(value) for value in Path("/proc/stat").read_text().split()[1:9]],
        received_bytes=int(interfaces[INTERFACE][0]),
        sent_bytes=int(interfaces[INTERFACE][8]),
        disk_busy_ms=[int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines() if int(line.split()[12])],
        tcp={name: int(value) for name, value in zip(names, values) if name in ("CurrEstab", "ActiveOpens", "OutSegs", "RetransSegs")},
        **read_process_counters(),
    )


def probe_read(start: float) -> None:
    result = time_command("probe", "cat", "prober", "cat", f"probe{(SITE_INDEX + 1) % SITE_COUNT}:file", start=start)
    if result.returncode == 0 and result.stdout != PROBE_CONTENT:
        write_record(label="probe", operation="compare", start=start, end=start, exit_code=1, error="cat returned other bytes")


def create_access_probe(user_count: int) -> Callable[[float], None]:
    """Return a probe that grants each of user_count users of the next site access, and then revokes it from each."""
    numbers = itertools.count()

    def probe_access(start: float) -> None:
        cycle, user = divmod(next(numbers), user_count)
        command = "revoke" if cycle % 2 else "grant"
        time_command("probe", "access", "prober", command, f"grants{SITE_INDEX}", f"user{user}@{get_site_name(SITE_INDEX + 1)}", start=start)

    return probe_access


def run_each_second(probes: list[Callable[[float], None]], stop: threading.Event) -> None:
    """No probe waits for an earlier one, and each is timed from its intended start."""
    start, threads = time.time(), []
    while not stop.wait(start - time.time()):
        for probe in probes:
            threads.append(threading.Thread(target=probe, args=(start,)))
            threads[-1].start()
        start += 1
    for thread in threads:
        thread.join()


def run_index_load(label: str, stop: threading.Event) -> None:
    flags = ["--agent-count=4", "--file-count=2000", f"--lookup-rate={LOOKUP_RATE // SITE_COUNT}", f"--change-rate={CHANGE_RATE // SITE_COUNT}"]
    while LOOKUP_RATE and not stop.is_set():
        start = time.time()
        result = run_command("prober", "bench", "index", *flags, f"--duration={INDEX_WINDOW_SECONDS}s", "--json")
        figures, error = json.loads(result.stdout or "{}"), result.stderr[-400:].decode(errors="replace")
        write_record(label=label, operation="index", start=start, end=time.time(), exit_code=result.returncode, error=error, figures=figures)
