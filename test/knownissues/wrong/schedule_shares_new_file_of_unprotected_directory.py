"""Expected: `--update-project` updates the project only after a run that saved everything.

Kind: wrong

Trigger: `unprotect` releases a directory of a schedule, which then leaves it out. A later run gives a new file of that directory to
the project's members without a copy, and counts as complete. With --control, nothing is released.

Cause: reportLeftOutPath in internal/server/agent/protectjob/snapshot.go reports only a warning in a later run, so runAttempt in
internal/server/agent/jobrunner/run.go sees no failure and updates the whole project. Skip the excluded paths in that update.
"""
from datetime import datetime, timezone

from _jobs import OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"runs/kept/a": b"a", "runs/released/b": b"b"})
        for arguments in (("publish", root, "--name", "survey"), ("project", "create", "study"), ("project", "add", "study", "survey:runs")):
            federation.run_command(*arguments, site=OWNER_SITE)
        job_id = start_job(federation, "survey:runs", "--every", "10s", "--update-project", "study")
        federation.run_command("job", "wait", job_id, site=OWNER_SITE)
        if not IS_CONTROL:
            federation.run_command("unprotect", "survey:runs/released", site=OWNER_SITE)
        (root / "runs/released/new").write_bytes(b"new")
        write_time = datetime.now(timezone.utc)

        def has_later_run() -> bool:
            job = get_job(federation, job_id)
            return job["state"] == "failing" or datetime.fromisoformat(job["last_success"][:26].rstrip("Z") + "+00:00") > write_time

        wait_until(has_later_run, 90)
        unprotected = [row["path"] for row in federation.list_rows("find", "study:", "--unprotected", site=OWNER_SITE)]
        check_promise("survey/runs/released/new" not in unprotected, f"the project pins {unprotected} without a copy; the job is {get_job(federation, job_id)['state']}")


run_reproduction(run_scenario)
