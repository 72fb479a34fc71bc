"""Times commands on one collection of many files of 64 bytes, in a new simulated federation. Needs Linux and root.

  main-job  publish, grant, protect, fetch, the loss of the origin and of a disk at every other site, and restore
  protect   publish and protect
  compact   protect, change 1% of the files, protect, prune and compact
  release   protect and unprotect, while a user of another site repeats a protect of one file

Each case ends by comparing every byte of a restore. Any release can be BINARY. The files are in an ext4 image with
inline data. A line gives a step's seconds, and for each role its CPU seconds and the peak MiB of its largest process.
"""

import argparse
import contextlib
import hashlib
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

RUN_FILE_COUNT = 10_000
CHANGE_INTERVAL = 100
RETENTION_SECONDS = 5


def get_path(root: Path, index: int) -> str:
    return f"{root}/run-{index // RUN_FILE_COUNT:04}/sample-{index // 100 % 100:02}/measurement-{index:08}.dat"


def get_content(index: int, has_changes: bool) -> bytes:
    return hashlib.sha512(f"{index}:{has_changes and index % CHANGE_INTERVAL == 0}".encode()).digest()


def write_files(root: Path, indexes: range, has_changes: bool) -> None:
    for index in indexes:
        path = get_path(root, index)
        if index % 100 == 0:
            os.makedirs(os.path.dirname(path), exist_ok=True)
        with open(path, "wb", buffering=0) as file:
            file.write(get_content(index, has_changes))


def compare_files(root: Path, indexes: range, has_changes: bool) -> None:
    for index in indexes:
        with open(get_path(root, index), "rb", buffering=0) as file:
            if file.read(4096) != get_content(index, has_changes):
                raise ValueError(f"{get_path(root, index)} differs from its original")


class Benchmark:
    def __init__(self, binary: str, file_count: int, work_directory: Path) -> None:
        self.binary, self.file_count, self.work_directory = binary, file_count, work_directory
        self.files, self.simulation = work_directory / "files", work_directory / "sim"
        self.has_changes = False
        self.client_cpu_seconds = self.client_peak_mib = 0.0

    def visit_files(self, visit: Callable[[Path, range, bool], None], root: Path, step: int = 1) -> None:
        starts = range(0, self.file_count, RUN_FILE_COUNT)
        with ProcessPoolExecutor(8) as pool:
            ranges = [range(start, min(start + RUN_FILE_COUNT, self.file_count), step) for start in starts]
            for future in [pool.submit(visit, root, indexes, self.has_changes) for indexes in ranges]:
                future.result()

    @contextlib.contextmanager
    def mount_image(self, directory: Path) -> Iterator[None]:
        image, inode_count = directory.with_suffix(".image"), self.file_count * 105 // 100 + 100_000
        options = ["-q", "-N", inode_count, "-I", 256, "-O", "inline_data,^has_journal", "-E", "lazy_itable_init"]
        run_process("mkfs.ext4", *options, image, f"{inode_count * 2 // 1000 + 500}M")
        directory.mkdir(exist_ok=True)
        run_process("mount", "-o", "loop,noinit_itable", image, directory)
        try:
            yield
        finally:
            run_process("umount", "--lazy", directory)
            image.unlink()

    def run_simulator(self, *arguments: object) -> bytes:
        return run_process(self.binary, "sim", *arguments, "--dir", self.simulation)

    def list_sites(self) -> Any:
        return json.loads(self.run_simulator("status", "--json"))["sites"]

    def run_command(self, site: str, *arguments: object) -> None:
        command = [self.binary, "--profile", f"{self.simulation}/profiles/{site}-user", *map(str, arguments)]
        with tempfile.TemporaryFile() as output:
            _, status, usage = os.wait4(subprocess.Popen(command, stdout=output, stderr=output).pid, 0)
            if status != 0:
                output.seek(max(0, output.tell() - 2000))
                sys.exit(f"{' '.join(command)}: {output.read().decode()}")
        self.client_cpu_seconds += usage.ru_utime + usage.ru_stime
        self.client_peak_mib = max(self.client_peak_mib, usage.ru_maxrss / 1024)

    @contextlib.contextmanager
    def measure_step(self, name: str) -> Iterator[None]:
        processes = [process for site in self.list_sites() for process in site["processes"] if process.get("pid")]
        roles = {process["pid"]: process["name"].split("-")[1] for process in processes}
        for pid in roles:
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # resets VmHWM
        start_cpu_seconds, start = {pid: read_cpu_seconds(pid) for pid in roles}, time.monotonic()
        self.client_cpu_seconds = self.client_peak_mib = 0.0
        yield
        seconds = time.monotonic() - start
        cpu_seconds, peak_mib = defaultdict(float, client=self.client_cpu_seconds), defaultdict(float, client=self.client_peak_mib)
        for pid, role in roles.items():
            cpu_seconds[role] += read_cpu_seconds(pid) - start_cpu_seconds[pid]
            peak_kib = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]
            peak_mib[role] = max(peak_mib[role], int(peak_kib) / 1024)
        usage = ", ".join(f"{role} {cpu_seconds[role]:.0f} CPU-s {peak_mib[role]:.0f} MiB" for role in sorted(cpu_seconds))
        print(f"{name} {seconds:.1f} s: {usage}", flush=True)

    def measure_command(self, name: str, *arguments: object) -> None:
        with self.measure_step(name):
            self.run_command("site01", *arguments)

    def measure_fetch(self, name: str, site: str, source_name: str, source: str) -> None:
        output_directory = self.work_directory / "output"
        with self.mount_image(output_directory):
            with self.measure_step(name):
                self.run_command(site, "fetch", source_name, output_directory / "copy", "--source", source)
            self.visit_files(compare_files, output_directory / ("copy/large" if source_name == "study:" else "copy"))

    def run_main_job(self) -> None:
        reader = self.list_sites()[-1]["name"]
        with self.measure_step("grant"):
            self.run_command("site01", "project", "create", "study")
            self.run_command("site01", "project", "add", "study", "large:")
            self.run_command("site01", "grant", "study", f"researcher@{reader}")
        self.measure_command("protect", "protect", "large:")
        self.measure_fetch("fetch", reader, "study:", "origin")
        self.run_simulator("fault", "destroy", "site01")
        for site in self.list_sites()[1:]:
            disk = next(disk for disk in site["disks"] if disk["holds"] == "fragments")
            self.run_simulator("fault", "wipe-disk", site["name"], disk["id"])
        self.measure_fetch("restore", reader, "study:", "auto")

    def run_protect(self) -> None:
        self.measure_command("protect", "protect", "large:")
        self.measure_fetch("restore", "site01", "large:", "durable")

    def run_compact(self) -> None:
        self.measure_command("protect", "protect", "large:")
        self.has_changes = True
        self.visit_files(write_files, self.files / "large", CHANGE_INTERVAL)
        self.measure_command("protect-changes", "protect", "large:")
        self.measure_command("prune", "snapshot", "prune", "large", "--keep-last", 1)
        time.sleep(2 * RETENTION_SECONDS + 2)  # that of the snapshot, and then that of its copies
        self.measure_command("compact", "compact", "large")
        self.measure_fetch("restore", "site01", "large:", "durable")

    def run_release(self) -> None:
        (self.files / "probe").mkdir()
        (self.files / "probe/file").touch()
        self.run_command("site03", "publish", self.files / "probe", "--name", "probe")
        self.run_protect()
        fragments = [path for path in self.simulation.glob("sites/*/*/fragments/*/*") if path.is_file()]
        with self.repeat_probe("probe-idle"):
            time.sleep(5)
        with self.repeat_probe("probe-during-release"), self.measure_step("unprotect-with-deletions"):
            start = time.monotonic()
            self.run_command("site01", "unprotect", "large:")
            print(f"unprotect {time.monotonic() - start:.1f} s", flush=True)
            for path in fragments:
                while path.exists():
                    time.sleep(0.1)

    @contextlib.contextmanager
    def repeat_probe(self, name: str) -> Iterator[None]:
        stopped, latencies = threading.Event(), []

        def run_probes() -> None:
            while not stopped.wait(0.2):
                (self.files / "probe/file").write_bytes(os.urandom(64))
                start = time.monotonic()
                run_process(self.binary, "--profile", self.simulation / "profiles/site03-user", "protect", "probe:")
                latencies.append(time.monotonic() - start)

        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(run_probes)
            try:
                yield
            finally:
                stopped.set()
            future.result()
        print(f"{name} {statistics.median(latencies):.2f} s: median of {len(latencies)}, maximum {max(latencies):.2f} s", flush=True)


def run_process(*command: object) -> bytes:
    result = subprocess.run([str(argument) for argument in command], capture_output=True, check=False)
    if result.returncode != 0:
        sys.exit(f"{' '.join(result.args)}: {result.stderr.decode()}")
    return result.stdout


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", metavar="BINARY", type=Path)
    parser.add_argument("case", choices=["main-job", "protect", "compact", "release"])
    parser.add_argument("file_count", type=int)
    parser.add_argument("--site-count", type=int, default=7)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(str(arguments.binary.resolve()), arguments.file_count, Path(directory))
        topology = Path(directory, "topology.toml")
        sites = "".join(f'[[site]]\nname = "site{index + 1:02}"\ndisk_count = 4\n' for index in range(arguments.site_count))
        retention = f'retention_period = "{RETENTION_SECONDS}s"\n' if arguments.case in ("compact", "release") else ""
        topology.write_text(f"round_trip_ms = 20\nlink_mbit = 1000\n{retention}{sites}")
        with benchmark.mount_image(benchmark.files):
            benchmark.visit_files(write_files, benchmark.files / "large")
            try:
                benchmark.run_simulator("up", "--topology", topology, "--publish-root", benchmark.files)
                benchmark.measure_command("publish", "publish", benchmark.files / "large", "--name", "large")
                getattr(benchmark, f"run_{arguments.case.replace('-', '_')}")()
            finally:
                benchmark.run_simulator("down")


if __name__ == "__main__":
    main()
