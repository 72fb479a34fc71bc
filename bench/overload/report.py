#!/usr/bin/env python3
"""Summarizes the records and the cores' logs of machine.py. Usage: report.py DIRECTORY..., which are searched recursively."""

from __future__ import annotations

import itertools
import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from operator import itemgetter
from pathlib import Path
from typing import Any

Record = dict[str, Any]
PHASES = ("share", "protect", "fetch", "restore")
MAX_DATA_GROUP_COUNT, PARITY_GROUP_COUNT = 8, 2
SATURATION = 0.85


def list_files(pattern: str) -> list[Path]:
    return [path for directory in sys.argv[1:] for path in Path(directory).rglob(pattern)]


records: list[Record] = [json.loads(line) for path in list_files("machine*.jsonl") for line in path.read_text().splitlines()]
records.sort(key=itemgetter("start"))


def select_records(operation: str, label: str | None = None) -> list[Record]:
    return [record for record in records if record["operation"] == operation and label in (None, record.get("label"))]


def group_records(selected: Iterable[Record], key: str) -> dict[int, list[Record]]:
    groups = defaultdict(list)
    for record in selected:
        groups[record[key]].append(record)
    return groups


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(fraction * len(ordered)))] if ordered else float("nan")


samples_by_machine = group_records(select_records("sample"), "machine")
machine_rates = {record["machine"]: record["bytes_per_second"] for record in select_records("plain-tcp")}
site_rate = get_quantile((sum(record["bytes_per_second"] for record in site) for site in group_records(select_records("plain-tcp"), "site").values()), 0.5)


def select_samples(machine: int, start: float, end: float) -> list[Record]:
    """Return the samples between start and end, with the one before and the one after."""
    return [sample for sample in samples_by_machine[machine] if start - 1 <= sample["start"] <= end + 1]


def compute_use(first: Record, last: Record) -> dict[str, float]:
    """Return the share of each resource that a machine used between two samples. A link's share has its packet headers."""
    seconds, ticks = last["start"] - first["start"], [new - old for old, new in zip(first["cpu"], last["cpu"])]
    return {
        "uplink": (last["sent_bytes"] - first["sent_bytes"]) / seconds / machine_rates[first["machine"]],
        "downlink": (last["received_bytes"] - first["received_bytes"]) / seconds / machine_rates[first["machine"]],
        "CPU": 1 - (ticks[3] + ticks[4]) / max(1, sum(ticks)),
        "CPU stolen by the host": ticks[7] / max(1, sum(ticks)),
        "disk": max((new - old for old, new in zip(first["disk_busy_ms"], last["disk_busy_ms"])), default=0) / seconds / 1000,
    }


def describe_resources(start: float, end: float, finish_times: dict[int, float]) -> None:
    """Print the median machine's use, and attribute each second of each machine to its first saturated resource."""
    figures: dict[str, list[float]] = defaultdict(list)
    causes: Counter[str] = Counter()
    for machine, finish_time in finish_times.items():
        samples = select_samples(machine, start, end)
        if len(samples) < 2:
            continue
        first, last = samples[0], samples[-1]
        for name, share in compute_use(first, last).items():
            figures[f"{name} %"].append(100 * share)
        for role in ("core", "gateway", "store", "agent", "client"):
            if role in last["cpu_ticks"]:
                figures[f"{role} CPUs"].append((last["cpu_ticks"][role] - first["cpu_ticks"].get(role, 0)) / 100 / (last["start"] - first["start"]))
        tcp = {name: last["tcp"][name] - first["tcp"][name] for name in last["tcp"]}
        figures["retransmitted %"].append(100 * tcp["RetransSegs"] / max(1, tcp["OutSegs"]))
        for previous, sample in itertools.pairwise(samples):
            saturated = [name for name, share in compute_use(previous, sample).items() if share >= SATURATION]
            causes[saturated[0] if saturated else "done" if sample["start"] > finish_time else "waiting"] += 1
    print("    median machine:", ", ".join(f"{name} {get_quantile(values, 0.5):.3g}" for name, values in figures.items()))
    print("    seconds by cause:", ", ".join(f"{name} {100 * count / causes.total():.0f}%" for name, count in causes.most_common()))


def describe_traffic(start: float, end: float, needed_bytes: float) -> None:
    totals: dict[str, Counter[int]] = defaultdict(Counter)
    for machine in samples_by_machine:
        if samples := select_samples(machine, start, end):
            site = samples[0]["site"]
            totals["sent"][site] += samples[-1]["sent_bytes"] - samples[0]["sent_bytes"]
            totals["open"][site] += max(sample["tcp"]["CurrEstab"] for sample in samples)
            totals["opened"][site] += samples[-1]["tcp"]["ActiveOpens"] - samples[0]["tcp"]["ActiveOpens"]
    sent, peak, opened = (get_quantile(totals[name].values(), 0.5) for name in ("sent", "open", "opened"))
    print(f"    median site: sent {sent / 1e6:.0f} MB, {sent / needed_bytes:.2f} of the need; {peak:.0f} connections at the peak, {opened:.0f} opened")


def describe_requests(name: str, requests: list[Record]) -> None:
    seconds = [record["end"] - record["start"] for record in requests]
    failures = [record for record in requests if record["exit_code"]]
    quantiles = ", ".join(f"{label} {get_quantile(seconds, fraction):.2f} s" for label, fraction in (("p50", 0.5), ("p99", 0.99), ("slowest", 1)))
    print(f"    {name}: {len(requests)} requests, {len(failures)} failed, {quantiles}")
    describe_errors(failures)


def describe_errors(failures: list[Record]) -> None:
    for error, count in Counter(re.sub(r"\d+", "N", record["error"].strip())[-220:] for record in failures).most_common(3):
        print(f"        {count} x {error!r}")


def describe_phase(phase: str, requests: list[Record], needed_bytes: float) -> float:
    """Print one phase, and return its duration."""
    start = min(record["start"] for record in requests)
    finish_times = {machine: max(record["end"] for record in jobs) for machine, jobs in group_records(requests, "machine").items()}
    half, most, end = (get_quantile(finish_times.values(), fraction) for fraction in (0.5, 0.9, 1))
    print(f"  {phase}: half of the machines {half - start:.1f} s, 90% {most - start:.1f} s, last {end - start:.1f} s; limit {needed_bytes / site_rate:.1f} s")
    describe_requests("jobs", requests)
    if needed_bytes:
        describe_resources(start, most, finish_times)
        describe_traffic(start, end, needed_bytes)
        last_job = max(requests, key=itemgetter("end"))
        if len(samples := select_samples(last_job["machine"], start, end)) > 1:
            use = ", ".join(f"{name} {100 * share:.0f}%" for name, share in compute_use(samples[0], samples[-1]).items())
            print(f"    last: {last_job.get('profile')} on machine {last_job['machine']}; {use}")
        for probe in ("cat", "access"):
            describe_requests(probe, [record for record in select_records(probe) if start <= record["start"] <= end])
    return float(end - start)


def describe_index_load(windows: list[Record]) -> None:
    figures = [window["figures"] for window in windows if window["figures"]]
    print(f"  index: {len(windows)} windows, {len(windows) - len(figures)} without a result, {sum(window['error_count'] for window in figures)} errors")
    for name in ("lookup_p99_ms", "change_p99_ms"):
        values = [window.get(name, 0) for window in figures]
        print(f"    {name} of a window: median {get_quantile(values, 0.5):.1f}, 90% {get_quantile(values, 0.9):.1f}, worst {get_quantile(values, 1):.1f}")
    describe_errors([window for window in windows if window["exit_code"]])


def count_log_lines(message: str, start: float, end: float) -> int:
    pattern = re.compile(rf'^time=(\S+) .*msg="{message}"', re.MULTILINE)
    times = [datetime.fromisoformat(text).timestamp() for path in list_files("*core.log") for text in pattern.findall(path.read_text())]
    return sum(start <= moment <= end for moment in times)


def describe_round(label: str, site_bytes: int, site_count: int) -> None:
    data_group_count = min(MAX_DATA_GROUP_COUNT, site_count - PARITY_GROUP_COUNT)
    copy_counts = {"share": 0, "protect": 1 + PARITY_GROUP_COUNT / data_group_count, "fetch": 1, "restore": 1}
    print(label)
    duration = limit = 0.0
    for phase in PHASES:
        if requests := select_records(phase, label):
            duration += describe_phase(phase, requests, copy_counts[phase] * site_bytes)
            limit += copy_counts[phase] * site_bytes / site_rate
    describe_index_load(select_records("index", label))
    times = [record["start"] for record in records if record.get("label") == label]
    print(f"  handovers: {count_log_lines('transferring leadership', times[0], times[-1])};", *(record["leaders"] for record in select_records("leaders", label)))
    comparisons = select_records("compare", label) + select_records("compare", "probe")
    print(f"  {len(comparisons)} trees compared, {sum(record['exit_code'] != 0 for record in comparisons)} differ")
    print(f"  {label}: {duration:.1f} s, {duration / (limit or float('nan')):.2f} times the limit of {limit:.1f} s")


print(f"plain TCP: {site_rate * 8 / 1e6:.0f} Mbit/s at the median site")
for first_record in {record["label"]: record for record in select_records("round")}.values():
    describe_round(first_record["label"], first_record["site_bytes"], first_record["site_count"])
for repair in select_records("repair"):
    print(f"repair: {repair['end'] - repair['start']:.1f} s")
    describe_resources(repair["start"], repair["end"], {machine: repair["end"] for machine in samples_by_machine})
    describe_index_load(select_records("index", "repair"))
sys.exit(any(record.get("exit_code") for record in records if record["operation"] in (*PHASES, "compare")))
