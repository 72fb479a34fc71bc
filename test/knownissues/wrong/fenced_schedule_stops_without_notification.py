"""Expected: `job_failure_command` runs after each failed run, and failing or old schedules raise their metrics and alerts. A schedule whose run is
aborted by a fence must do one of these. Here it saves nothing ever again, the command does not run, `jobs_failing` stays 0, and the schedule's
series disappear, so that FedstoreScheduledSnapshotOld cannot fire either. Only `job list` shows it.

Kind: other

Trigger: a manager's grant reaches its expiry during a run of that manager's schedule, without any command. `publish --move`, `transfer`,
revoked credentials and `core restore` fence in the same way. With --control, the grant stays, and the run fails because its directory is missing.

Cause: reportResult in internal/server/agent/jobrunner/run.go calls announceFailure only if the core has recorded the attempt, which it refuses
for a fenced job, and collectMetrics in internal/server/core/durabilityservice/jobs/jobs.go skips every job that is not active (inferred). Run the
command when the agent sees one of its jobs fenced, and count a fenced schedule as failing until it is replaced or dismissed.
"""
import json
import os
import re
import shutil

from _procedures import get_config_path, require
from _web import read_endpoint
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE, MANAGER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        marker_path, config_path = federation.work_directory / "notified", get_config_path(federation, OWNER_SITE, "agent")
        federation.inject_fault("kill", f"{OWNER_SITE}-agent")
        config_path.write_text(f"job_failure_command = {json.dumps([shutil.which('touch'), str(marker_path)])}\n{config_path.read_text()}")
        federation.inject_fault("start", f"{OWNER_SITE}-agent")
        root = federation.write_files("lab", {"runs/first.raw": b"first", "README": b"lab\n"})
        federation.run_command("publish", root, "--name", "lab", site=OWNER_SITE)
        grant_arguments = ["grant", "lab", f"researcher@{MANAGER_SITE}", "--role", "manager"]
        federation.run_command(*grant_arguments, site=OWNER_SITE)
        federation.run_command("protect", "lab:runs", "--every", "10s", "--limit-mbit", "1", site=MANAGER_SITE)

        def get_job_state() -> str:
            return federation.list_rows("job", "list", site=OWNER_SITE)[0]["state"]

        if IS_CONTROL:
            shutil.rmtree(root / "runs")
        else:
            (root / "runs/second.raw").write_bytes(os.urandom(20 << 20))
            require(wait_until(lambda: get_job_state() == "running", 60), "the second run did not start within 60 s")
            federation.run_command(*grant_arguments, "--expires", "5s", site=OWNER_SITE)
            require(wait_until(lambda: get_job_state() == "fenced", 60), "the schedule was not fenced within 60 s")

        def is_reported() -> bool:
            metrics = "".join(read_endpoint(federation, site, "core", "/metrics")[1] for site in (OWNER_SITE, MANAGER_SITE))
            require("fedstore_jobs_failing" in metrics, "the cores export no job metrics")
            return marker_path.exists() or bool(re.search(r"(?m)^fedstore_(jobs_failing|schedule_failing)\S* [1-9]", metrics))

        check_promise(
            wait_until(is_reported, 45, 1),
            f"45 s after the schedule became {get_job_state()} during a run, job_failure_command has not run, and no failure metric is raised",
        )


run_reproduction(run_scenario)
