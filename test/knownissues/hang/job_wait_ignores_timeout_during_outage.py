"""Expected: `job wait` exits 4 after `--timeout` without progress, as the foreground `protect` does.

Kind: hang

Trigger: two of seven cores are killed, so no stripe can commit. `job wait`, with the default timeout of 60 s, has not ended after
200 s, and lasts as long as the outage. With --control, the foreground `protect` runs in the same outage, and exits 4.

Cause: the job discards and uploads its stripes again about every 45 s, and WaitForJob in client/jobs.go takes any change of
WorkCount or SentBytes for progress, also a decrease. Count only work beyond the highest value so far, as agentCall does.
"""
import os
import subprocess

from _jobs import OWNER_SITE, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

LIMIT_SECONDS = 200


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"run": os.urandom(3_000_000)})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        for process_name in ("site06-core", "site07-core"):
            federation.inject_fault("kill", process_name)
        arguments = ("protect", "survey:") if IS_CONTROL else ("job", "wait", start_job(federation, "survey:"))
        try:
            exit_code = federation.run_command(*arguments, site=OWNER_SITE, check=False, timeout_seconds=LIMIT_SECONDS).returncode
        except subprocess.TimeoutExpired:
            exit_code = None
        check_promise(exit_code is not None, f"{arguments} has not ended after {LIMIT_SECONDS} s in which nothing was saved; --timeout is 60 s")
        if exit_code != 4:
            raise RuntimeError(f"{arguments} exited with code {exit_code}, expected 4")


run_reproduction(run_scenario)
