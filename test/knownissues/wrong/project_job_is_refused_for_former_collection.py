"""Expected: `protect PROJECT: --detach` ends as the foreground `protect` would.

Kind: other

Trigger: all files of one collection are removed from a project, and that collection is unpublished. `protect PROJECT:` exits 0, but
with --detach it exits 3, "collection is unpublished", and starts no job. With --control, the collection stays published.

Cause: findJobCollections in client/jobs.go takes every collection that the project has ever named, and validateOptions in
internal/server/core/durabilityservice/jobs/jobs.go refuses an unpublished one. Omit a collection without items, and accept an
unpublished one in a project's job.
"""
import json

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        for name in ("survey", "pilot"):
            federation.run_command("publish", federation.write_files(name, {"data": name.encode()}), "--name", name, site=SITE)
        for arguments in (("create", "study"), ("add", "study", "survey:", "pilot:"), ("remove", "study", "pilot:")):
            federation.run_command("project", *arguments, site=SITE)
        if not IS_CONTROL:
            federation.run_command("unpublish", "pilot", site=SITE)
        result = federation.run_command("protect", "study:", "--detach", "--json", site=SITE, check=False)
        if result.returncode == 0:
            result = federation.run_command("job", "wait", json.loads(result.stdout)["job_id"], site=SITE, check=False)
        federation.run_command("protect", "study:", site=SITE)
        check_promise(result.returncode == 0, f"the foreground protect exits 0, and the job {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
