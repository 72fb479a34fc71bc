"""Expected: `job wait` does not report success without a word for a schedule that is overdue, because its agent is dead.

Kind: wrong

Trigger: the agent of a schedule with --every 10s is killed, and a file is added. Over two minutes later, when `job list` shows
`overdue`, `job wait` exits 0 at once and prints the old run's result as if it were current. With --control, the agent runs.

Cause: WaitForJob in client/jobs.go takes the last run whenever none is in progress, and ignores that the next one is due. Wait for
a run that is due, and exit 4 after the timeout; or at least name the state and the time of the reported run.
"""
from _jobs import OWNER_SITE, get_job, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"first": b"first"})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        job_id = start_job(federation, "survey:", "--every", "10s")
        federation.run_command("job", "wait", job_id, site=OWNER_SITE)
        if not IS_CONTROL:
            federation.inject_fault("kill", f"{OWNER_SITE}-agent")
        (root / "second").write_bytes(b"second")

        def is_file_saved() -> bool:
            return federation.list_rows("snapshot", "list", "survey", site=OWNER_SITE)[-1]["file_count"] == 2

        if not wait_until(lambda: is_file_saved() or get_job(federation, job_id)["state"] == "overdue", 200, 2):
            raise RuntimeError("the schedule has neither run nor become overdue within 200 s")
        result = federation.run_command("job", "wait", job_id, "--timeout", "10s", site=OWNER_SITE, check=False)
        output = result.stdout + result.stderr
        check_promise(is_file_saved() or result.returncode != 0 or b"overdue" in output, f"the schedule is overdue, and job wait exits 0 with {output!r}")


run_reproduction(run_scenario)
