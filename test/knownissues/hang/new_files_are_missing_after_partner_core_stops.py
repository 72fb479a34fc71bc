"""Expected: the loss of one partner site's core costs a job only time, and a file that is readable and unchanged is saved.

Kind: other

Trigger: one partner's core is killed (seven sites), and a job starts for a new file and a renamed file. The job ends as `failed`,
and commits an incomplete snapshot in which the new file is missing: "its content was not saved". With a paused core, a foreground
`protect` exited 4 after 10 s in the same way. With --control, no core is killed.

Cause: proposePage in internal/server/core/durabilityservice/snapshots/snapshot_diff.go delays a batch with a reused entry until the
silent site is marked down. The batch's new files have been committed meanwhile, with a group at that site, so Apply counts them as
pending, and proposePage reports only the pending entries of savedFiles (inferred). Report every pending entry whose upload has
committed, or abort the stage, so that the protect uploads again.
"""
import os

from _jobs import ENDED_STATES, OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

NAMES = [f"survey{number}" for number in range(4)]


def run_scenario() -> None:
    with start_federation() as federation:
        for name in NAMES:
            root = federation.write_files(name, {"old": os.urandom(1000)})
            federation.run_command("publish", root, "--name", name, site=OWNER_SITE)
            federation.run_command("protect", f"{name}:", site=OWNER_SITE)
            (root / "old").rename(root / "renamed")
            (root / "new").write_bytes(os.urandom(2_000_000))
        if not IS_CONTROL:
            federation.inject_fault("kill", "site04-core")
        job_ids = [start_job(federation, f"{name}:") for name in NAMES]
        if not wait_until(lambda: all(get_job(federation, job_id)["state"] in ENDED_STATES for job_id in job_ids), 200):
            raise RuntimeError("the jobs have not ended within 200 s")
        failures = []
        for name, job_id in zip(NAMES, job_ids):
            job, snapshot = get_job(federation, job_id), federation.list_rows("snapshot", "list", name, site=OWNER_SITE)[-1]
            if job["state"] != "succeeded" or not snapshot["complete"]:
                failures.append((job["state"], job.get("message"), f"missing_count={snapshot['missing_count']}"))
        check_promise(not failures, f"{len(failures)} of {len(NAMES)} jobs did not save an unchanged file: {failures}")


run_reproduction(run_scenario)
