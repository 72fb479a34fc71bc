"""Expected (docs/promises.md): a job outlasts a restart of its agent.

Kind: other

Trigger: a job needs over half of the free pledges, and its agent is killed and started during the upload. The job ends as `failed` with
exit code 6. With --control, the agent keeps running.

Cause: the reservations of the killed process count until its session expires and the stores have confirmed their deletion. isCausedByOutage
(internal/server/core/durabilityservice/writer/outage.go) considers only nodes that are down. Fix to try: also plan without those bytes.
"""
import os

from _jobs import ENDED_STATES, OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(5, "round_trip_ms = 4", lambda _: 'pledge = "14MiB"') as federation:
        root = federation.write_files("survey", {f"run{number}": os.urandom(3_000_000) for number in range(4)})
        for site in federation.sites:
            federation.run_command("quota", "set", OWNER_SITE, "none", site=site, role="admin")
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        job_id = start_job(federation, "survey:", "--limit-mbit", 12)
        if not wait_until(lambda: get_job(federation, job_id)["done_bytes"] > 0, 60):
            raise RuntimeError(f"the job has sent nothing within 60 s: {get_job(federation, job_id)}")
        if not IS_CONTROL:
            federation.inject_fault("kill", f"{OWNER_SITE}-agent")
            federation.inject_fault("start", f"{OWNER_SITE}-agent")
        if not wait_until(lambda: get_job(federation, job_id)["state"] in ENDED_STATES, 220):
            raise RuntimeError(f"the job has not ended within 220 s: {get_job(federation, job_id)}")
        job = get_job(federation, job_id)
        check_promise(job["state"] == "succeeded", f"the job is {job['state']}: {job.get('message')}")


run_reproduction(run_scenario)
