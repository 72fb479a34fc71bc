"""Expected: a collection keeps its last 32 ended jobs, so `job wait` has the result of the job that has just ended.

Kind: other

Trigger: 32 short jobs run during one long job. The long one ends last, and the next `protect --detach` deletes it: `job wait` exits
3, and `job list` no longer shows whether it saved anything. With --control, four short jobs run.

Cause: CreateJob in internal/state/durability/jobstate/jobs.go deletes the ended jobs with the lowest IDs, which are the ones that
began first. Delete in the order of their ends.
"""
import os

from _jobs import OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"raw/data.bin": os.urandom(10_000_000), "notes/today": b"notes"})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        long_job_id = start_job(federation, "survey:raw", "--limit-mbit", 3)
        for _ in range(4 if IS_CONTROL else 32):
            federation.run_command("job", "wait", start_job(federation, "survey:notes"), site=OWNER_SITE)
        if get_job(federation, long_job_id)["state"] != "running":
            raise RuntimeError("the long job has ended before the short ones")
        federation.run_command("job", "wait", long_job_id, site=OWNER_SITE)
        start_job(federation, "survey:notes")
        result = federation.run_command("job", "wait", long_job_id, site=OWNER_SITE, check=False)
        check_promise(result.returncode == 0, f"job wait for the last job that ended exits {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
