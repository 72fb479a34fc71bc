"""Expected: an agent runs the detached and scheduled protects of its collections without exhausting its machine's memory. The target for an
agent is 1 GiB (docs/performance/protect.md); this script permits 2.5 GB.

Kind: other

Trigger: one agent has 24 collections of 256 MB of text, and each gets `protect --detach` behind a 100 Mbit/s link, as when schedules are
due together after an outage. The agent's memory grows with each job, although the link serves only a few at a time. A restarted agent
starts all of them again. With --control one job saves one collection.

Cause: jobrunner/runner.go, startDueJobs starts every due job at once, and each has its own buffers of up to 450 MiB (protect/blob_plan.go,
retention), which it fills before the upload is admitted (inferred from the scaling). Fix: share one memory budget among the agent's
protects, or run a few jobs at a time.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

COLLECTION_COUNT, FILE_COUNT, FILE_BYTES = 1 if IS_CONTROL else 24, 32, 8_000_000
MAX_AGENT_BYTES = 2.5e9
SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 2\nindex_shards = 2\nlink_mbit = 100") as federation:
        texts = {f"{number}.txt": os.urandom(FILE_BYTES // 2).hex().encode() for number in range(FILE_COUNT)}
        source = federation.write_files("source", texts)
        collections = [f"instrument{number}" for number in range(COLLECTION_COUNT)]
        for collection in collections:
            (federation.data_directory / collection).mkdir()
            for name in texts:  # Hard links only save disk space; collections share no saved content.
                os.link(source / name, federation.data_directory / collection / name)
        for collection in collections:
            federation.run_command("publish", federation.data_directory / collection, "--name", collection, site=SITE)
        process_id = next(process["pid"] for process in federation.get_sites()[SITE]["processes"] if process["role"] == "agent")

        def get_peak_bytes() -> int:
            lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
            return next(int(line.split()[1]) * 1024 for line in lines if line.startswith("VmHWM"))

        initial_bytes = get_peak_bytes()
        for collection in collections:
            federation.run_command("protect", f"{collection}:", "--detach", site=SITE)
        wait_until(lambda: get_peak_bytes() > MAX_AGENT_BYTES, 45)
        summary = f"with {COLLECTION_COUNT} jobs, the agent's peak memory rose from {initial_bytes / 1e9:.2f} to {get_peak_bytes() / 1e9:.2f} GB"
        check_promise(get_peak_bytes() <= MAX_AGENT_BYTES, summary)
        print(summary)


run_reproduction(run_scenario)
