"""Expected: a job outlasts a restart of its agent, and a quota refuses only a `protect` that would exceed it.

Kind: other

Trigger: a job needs 60% of its user's quota, and its agent is killed and started during the upload. The job ends as `failed` with
exit code 6, "do not fit", and never resumes. With --control, the agent keeps running.

Cause: the reservations of the killed process count for the quota until its session expires after 60 s, and runJob in
internal/server/agent/jobrunner/run.go ends the job at the first errcode.Placement (inferred). End the sessions of an agent's
earlier epoch or attempt when the next one begins, or return Unavailable if only such reservations exceed the quota.
"""
import os

from _jobs import ENDED_STATES, OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        # The layout stores 12 MB as 36 MB of fragments.
        root = federation.write_files("survey", {f"run{number}": os.urandom(3_000_000) for number in range(4)})
        federation.run_command("quota", "set", f"researcher@{OWNER_SITE}", "60MB", site=OWNER_SITE, role="admin")
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        job_id = start_job(federation, "survey:", "--limit-mbit", 12)
        if not wait_until(lambda: get_job(federation, job_id)["done_bytes"] > 0, 60):
            raise RuntimeError("the job has sent nothing within 60 s")
        if not IS_CONTROL:
            federation.inject_fault("kill", f"{OWNER_SITE}-agent")
            federation.inject_fault("start", f"{OWNER_SITE}-agent")
        if not wait_until(lambda: get_job(federation, job_id)["state"] in ENDED_STATES, 220):
            raise RuntimeError(f"the job has not ended within 220 s: {get_job(federation, job_id)}")
        job = get_job(federation, job_id)
        check_promise(job["state"] == "succeeded", f"the job is {job['state']}: {job.get('message')}")


run_reproduction(run_scenario)
