"""Expected: `job list` shows each job's last failure.

Kind: wrong

Trigger: after one complete run, each run of a schedule fails for a file, and takes longer than the interval. The next run begins
at once, so `job list` always shows `running`, with failed_count 0 and no message. With --control, the runs are short.

Cause: toJob in client/jobs.go takes the result of CurrentRun if there is one, and the agent holds back the failures of a run until
it ends, so LastRun's failure is never shown. Report the last run's failure beside the progress of the current one.
"""
import os
import time

from _jobs import OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def create_overlong_path(root: os.PathLike) -> None:
    """Create a file whose path has over 8,192 bytes, which fails each scan, also for root."""
    descriptor = os.open(root, os.O_RDONLY)
    for _ in range(33):
        os.mkdir("d" * 250, dir_fd=descriptor)
        descriptor = os.open("d" * 250, os.O_RDONLY, dir_fd=descriptor)
    os.close(os.open("file", os.O_CREAT | os.O_WRONLY, dir_fd=descriptor))


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"first": b"first"})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        job_id = start_job(federation, "survey:", "--every", "10s", *([] if IS_CONTROL else ["--limit-mbit", 4]))
        federation.run_command("job", "wait", job_id, site=OWNER_SITE)
        create_overlong_path(root)
        federation.write_files("survey", {"start": os.urandom(3_000_000)})

        def add_file_and_count_failed_runs() -> int:
            federation.write_files("survey", {f"run{time.monotonic_ns()}": os.urandom(300_000)})
            return federation.read_log(f"{OWNER_SITE}-agent").count("a job has failed")

        if not wait_until(add_file_and_count_failed_runs, 100, 1):
            raise RuntimeError("no run has failed within 100 s")
        jobs = []
        for _ in range(30):
            failed_run_count = add_file_and_count_failed_runs()
            jobs.append(get_job(federation, job_id))
            time.sleep(1)
        silent_jobs = [job for job in jobs if job["state"] == "running" and "8192" not in str(job)]
        check_promise(len(silent_jobs) < 25, f"{len(silent_jobs)} of 30 listings show no failure after {failed_run_count} failed runs: {silent_jobs[-1:]}")


run_reproduction(run_scenario)
