#!/usr/bin/env python3
"""One machine's part of the main job with many simultaneous owners.

Usage: machine.py STEP [ARGUMENT...], on all machines at once. docs/performance/many-owners.md has the steps.
"""

from __future__ import annotations

import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

import probes
from deployment import start_agents, start_servers
from environment import (
    DATA_DIRECTORY, GENERATOR, INDEX_IN_SITE, MACHINE_INDEX, SITE_COUNT, SITE_INDEX, STATE_DIRECTORY,
    get_site_name, list_local_numbers, require_command, run_command, run_concurrently, time_command, wait_for_all_machines, write_record,
)
from plain_tcp import measure_plain_tcp

FILE_COUNT = int(os.environ.get("FILE_COUNT", "40"))
# The size of a site's job is proportional to its rank to this power.
SIZE_EXPONENT = float(os.environ.get("SIZE_EXPONENT", "-0.5"))
OWNER_COUNT = int(os.environ["OWNER_COUNT"])


@dataclass
class Round:
    """At each site, job_count owners save site_bytes in all. Each is read by a user of another site."""

    label: str
    job_count: int
    site_bytes: int

    def get_name(self, site_index: int, number: int) -> str:
        return f"{self.label}s{site_index}x{number}"

    def run_generator(self, site_index: int, number: int, *arguments: object) -> int:
        total_bytes = int(self.site_bytes * (number + 1) ** SIZE_EXPONENT / sum((rank + 1) ** SIZE_EXPONENT for rank in range(self.job_count)))
        seed = random.Random(self.get_name(site_index, number)).getrandbits(48)
        flags = [f"-seed={seed}", f"-file-count={FILE_COUNT}", f"-total-bytes={total_bytes}"]
        return subprocess.run([GENERATOR, *flags, *map(str, arguments)]).returncode

    def generate_collection(self, number: int) -> None:
        if exit_code := self.run_generator(SITE_INDEX, number, "generate", DATA_DIRECTORY / self.get_name(SITE_INDEX, number)):
            raise RuntimeError(f"the generator of collection {number} exited with code {exit_code}")

    def share_collection(self, number: int) -> None:
        name, profile = self.get_name(SITE_INDEX, number), f"user{number}"
        time_command(self.label, "share", profile, "publish", DATA_DIRECTORY / name, "--name", name)
        time_command(self.label, "share", profile, "project", "create", f"{name}-study")
        time_command(self.label, "share", profile, "project", "add", f"{name}-study", f"{name}:")
        time_command(self.label, "share", profile, "grant", f"{name}-study", f"{profile}@{get_site_name(SITE_INDEX + get_reader_offset(number))}")

    def protect_collection(self, number: int) -> None:
        time_command(self.label, "protect", f"user{number}", "protect", f"{self.get_name(SITE_INDEX, number)}:")

    def read_collection(self, number: int, operation: str, *flags: str) -> None:
        origin_index = (SITE_INDEX - get_reader_offset(number)) % SITE_COUNT
        name, directory = self.get_name(origin_index, number), STATE_DIRECTORY / f"output/{number}"
        if time_command(self.label, operation, f"user{number}", "fetch", f"{name}-study:", directory, *flags).returncode == 0:
            start = time.time()
            exit_code = self.run_generator(origin_index, number, "compare", directory / name)
            write_record(label=self.label, operation="compare", start=start, end=time.time(), exit_code=exit_code, error="")
        shutil.rmtree(directory, ignore_errors=True)

    def run_phase(self, phase: str) -> None:
        functions: dict[str, Callable[[int], None]] = {
            "generate": self.generate_collection,
            "share": self.share_collection,
            "protect": self.protect_collection,
            "fetch": lambda number: self.read_collection(number, "fetch"),
            "restore": lambda number: self.read_collection(number, "restore", "--source=durable"),
            "delete": lambda number: shutil.rmtree(DATA_DIRECTORY / self.get_name(SITE_INDEX, number)),
        }
        run_concurrently(functions[phase], list_local_numbers(self.job_count))
        wait_for_all_machines(f"{self.label}-{phase}")


def get_reader_offset(number: int) -> int:
    return 1 + number % (SITE_COUNT - 1)


@contextmanager
def run_probes(label: str) -> Iterator[None]:
    stop = threading.Event()
    each_second: list[Callable[[float], None]] = [probes.record_counters]
    threads = [threading.Thread(target=probes.run_each_second, args=(each_second, stop))]
    if INDEX_IN_SITE == 0:
        each_second += [probes.probe_read, probes.create_access_probe(OWNER_COUNT)]
        threads.append(threading.Thread(target=probes.run_index_load, args=(label, stop)))
    for thread in threads:
        thread.start()
    try:
        yield
        time.sleep(1)  # For a sample after the end.
    finally:
        stop.set()
        for thread in threads:
            thread.join()


def run_round(label: str, job_count: str, site_bytes: str, phases: str = "generate,share,protect,fetch,restore,delete") -> None:
    current = Round(label, int(job_count), int(float(site_bytes)))
    write_record(label=label, operation="round", start=time.time(), site_bytes=current.site_bytes, site_count=SITE_COUNT)
    wait_for_all_machines(f"{label}-{phases}-start")
    if "generate" in phases.split(","):
        current.run_phase("generate")
    with run_probes(label):
        for phase in phases.split(","):
            if phase != "generate":
                current.run_phase(phase)
    if MACHINE_INDEX == 0:
        status = json.loads(run_command("admin", "status", "--json").stdout or "{}")
        write_record(label=label, operation="leaders", start=time.time(), leaders=status.get("leaders"))


def repair_site(site: str) -> None:
    """Declare a destroyed site lost, and record the progress of its repair until no stripe is degraded."""
    with run_probes("repair"):
        if MACHINE_INDEX == 0:
            require_command("admin", "site", "declare-lost", site)
            start, has_started = time.time(), False
            while True:
                status = json.loads(run_command("admin", "status", "--json").stdout or "{}")
                write_record(operation="repair-status", start=time.time(), stripes=status.get("stripes"), repair=status.get("repair"))
                if status and status["stripes"]["degraded"]:
                    has_started = True
                elif status and has_started:
                    break
                time.sleep(2)
            write_record(label="repair", operation="repair", start=start, end=time.time(), exit_code=0, error="")
        wait_for_all_machines(f"repair-{site}")


STEPS: dict[str, Callable[..., None]] = {
    "start-servers": start_servers,
    "start-agents": lambda: start_agents(OWNER_COUNT),
    "plain-tcp": measure_plain_tcp,
    "round": run_round,
    "repair": repair_site,
}
if __name__ == "__main__":
    STEPS[sys.argv[1]](*sys.argv[2:])
