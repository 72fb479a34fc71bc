"""Expected: a detached job outlasts an outage of the federation, waits without a limit, and then succeeds.

Kind: other

Trigger: two of five sites are killed during the job's upload, and start again after at most 45 s. The job ends as `failed`
with exit code 6, and never resumes. One store that is down for 13 s does the same in a region of four sites. With --control, no
site is killed.

Cause: runJob in internal/server/agent/jobrunner/run.go repeats an attempt only for errcode.Unavailable, but ReassignGroups and
ReserveStripes return errcode.Placement if too few sites are up. Return Unavailable if the refusal depends on sites or stores
that are only down, or let runJob repeat such a refusal.
"""
import os

from _jobs import ENDED_STATES, OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OUTAGE_SITES, OUTAGE_SECONDS = ("site04", "site05"), 45


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {f"run{number:02d}": os.urandom(3_000_000) for number in range(12)})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        job_id = start_job(federation, "survey:", "--limit-mbit", 30)
        if not wait_until(lambda: get_job(federation, job_id)["done_bytes"] > 0, 60):
            raise RuntimeError("the job has sent nothing within 60 s")
        if not IS_CONTROL:
            for site in OUTAGE_SITES:
                federation.inject_fault("kill", site)
            wait_until(lambda: get_job(federation, job_id)["state"] in ENDED_STATES, OUTAGE_SECONDS, 2)
            for site in OUTAGE_SITES:
                federation.inject_fault("start", site)
        if not wait_until(lambda: get_job(federation, job_id)["state"] in ENDED_STATES, 180):
            raise RuntimeError(f"the job has not ended within 180 s: {get_job(federation, job_id)}")
        result = federation.run_command("job", "wait", job_id, site=OWNER_SITE, check=False)
        job = get_job(federation, job_id)
        check_promise(job["state"] == "succeeded", f"the job is {job['state']}, and job wait exits {result.returncode}: {job.get('message')}")


run_reproduction(run_scenario)
