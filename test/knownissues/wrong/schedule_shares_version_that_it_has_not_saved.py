"""Expected: `--update-project` follows a run that saved everything, so the project gets no version that the run has not saved.

Kind: wrong

Trigger: a file is replaced during the upload of a run. The run counts as complete, and the project pins the new version, which has
no copy. Once the original changes again, the member's fetch exits 5, although two saved versions exist. With --control, the file
is replaced after the run.

Cause: updateProject in internal/server/agent/jobrunner/run.go runs `project update`, which scans again, and pins the present index
instead of the run's snapshot. Update from that snapshot, or skip each version that has no durable copy.
"""
import os

from _jobs import OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"runs/a_summary.csv": b"version 1\n"})
        summary = root / "runs/a_summary.csv"
        for arguments in (
            ("publish", root, "--name", "survey"), ("protect", "survey:"), ("project", "create", "study"),
            ("project", "add", "study", "survey:runs"), ("grant", "study", "researcher@site02"),
        ):
            federation.run_command(*arguments, site=OWNER_SITE)
        (root / "runs/raw.bin").write_bytes(os.urandom(12_000_000))
        job_id = start_job(federation, "survey:runs", "--every", "1h", "--update-project", "study", "--limit-mbit", 16)
        if not wait_until(lambda: get_job(federation, job_id)["done_bytes"] > 0, 60):
            raise RuntimeError("the job has sent nothing within 60 s")
        if not IS_CONTROL:
            summary.write_bytes(b"version 2\n")
        run = federation.run_command("job", "wait", job_id, site=OWNER_SITE, check=False)
        unprotected = [row["path"] for row in federation.list_rows("find", "study:", "--unprotected", site=OWNER_SITE)]
        summary.write_bytes(b"version 3\n")
        fetch = federation.run_command("fetch", "study:", federation.create_output_directory(), site="site02", check=False)
        check_promise(
            not unprotected,
            f"job wait exits {run.returncode}, and the project pins {unprotected} without a copy; the member's fetch exits {fetch.returncode}: {fetch.stderr[:200]!r}",
        )


run_reproduction(run_scenario)
