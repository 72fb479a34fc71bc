"""Expected: an `unprotect` that releases nothing, and exits 3, leaves a project's job running.

Kind: other

Trigger: `unprotect survey:typo` for a path that has never existed, during a project's job. The job ends as `fenced`, with the false
reason "unprotect has released a path of its collection". With --control, that command is omitted.

Cause: updateJobExclusion in internal/server/core/durabilityservice/retention/jobs.go logs the exclusion before any copy is found,
and ApplyRelease in internal/state/durability/jobstate/exclusions.go ends every project job of the collection. Fence only if the
path has a copy, an index entry or a project item.
"""
import os

from _jobs import ENDED_STATES, OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"raw.bin": os.urandom(8_000_000)})
        for arguments in (("publish", root, "--name", "survey"), ("project", "create", "study"), ("project", "add", "study", "survey:")):
            federation.run_command(*arguments, site=OWNER_SITE)
        job_id = start_job(federation, "study:", "--limit-mbit", 10)
        unprotect = None if IS_CONTROL else federation.run_command("unprotect", "survey:typo", site=OWNER_SITE, check=False)
        if not wait_until(lambda: get_job(federation, job_id)["state"] in ENDED_STATES, 120):
            raise RuntimeError("the job has not ended within 120 s")
        job = get_job(federation, job_id)
        check_promise(job["state"] == "succeeded", f"the job is {job['state']} ({job.get('message')}) after {unprotect and (unprotect.returncode, unprotect.stderr)}")


run_reproduction(run_scenario)
