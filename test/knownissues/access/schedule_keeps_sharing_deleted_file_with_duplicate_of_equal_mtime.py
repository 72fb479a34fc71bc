"""Expected (docs/reference/projects.md): an update removes a deleted file from a mirrored directory.

Kind: access

Trigger: a schedule of survey:runs has --update-project. The owner copies runs/patients.csv with its mtime (`cp -p`) to scratch/, which the
project mirrors but no run saves, and later deletes the original. Each run succeeds and keeps the item, so a member reads the deleted file.
Only `job wait` warns. With --control the duplicate has its own mtime.

Cause: defersDeletion (internal/server/core/catalog/projects/update_renames.go) takes an unsaved entry with the same hash and mtime for a
rename, since the index does not record when a path appeared. Fix to try: record the paths that each update withholds.
"""
import shutil

from _jobs import OWNER_SITE, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"runs/first.raw": b"first", "runs/patients.csv": b"private"})

        def run_schedule() -> None:
            job_id = start_job(federation, "survey:runs", "--every", "1h", "--update-project", "study")
            federation.run_command("job", "wait", job_id, site=OWNER_SITE)

        for arguments in (("publish", root, "--name", "survey"), ("project", "create", "study"), ("project", "add", "study", "survey:")):
            federation.run_command(*arguments, site=OWNER_SITE)
        (root / "scratch").mkdir()
        copy_file = shutil.copy if IS_CONTROL else shutil.copy2
        copy_file(root / "runs/patients.csv", root / "scratch/copy.csv")
        run_schedule()
        (root / "runs/patients.csv").unlink()
        run_schedule()
        run_schedule()
        federation.run_command("grant", "study", "researcher@site02", site=OWNER_SITE)
        result = federation.run_command("cat", "study:survey/runs/patients.csv", site="site02", check=False)
        check_promise(result.stdout != b"private", "two runs after the deletion, a new member reads runs/patients.csv")


run_reproduction(run_scenario)
