"""Promise (docs/reference/jobs.md, --update-project): an update removes a deleted file, and a renamed file with a durable copy keeps its old path.

Kind: access (directory, twin), wrong (saved-duplicate). The schedule saves raw; the project mirrors the whole collection.

Triggers:
  directory        out/o is deleted and a directory takes its name. Every run succeeds, and a new member reads the deleted file
  twin             of two equal files with one mtime, one is renamed and the other deleted. Both stay
  saved-duplicate  a duplicate that a run has seen is protected, and the original is then renamed. The project drops it
With --control the directory has another name, the twin another mtime, and a run follows the protect.

Cause (internal/server/core/catalog/projects): selectVersion and pinCurrentVersion (update_schedule.go) keep the old item if the unsaved entry
is a directory; hasGainedPath (update_duplicates.go) lets one new path defer any number of items, and compares with a count that a
protect or a `project update` has made outdated.
"""
import subprocess

from _jobs import OWNER_SITE, start_job
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

# The steps, the path, and whether a member is expected to read it.
CASES = {
    "directory": (["run", "rm out/o; mkdir out/{0}; echo x > out/{0}/x".format("p" if IS_CONTROL else "o")], "out/o", False),
    "twin": ([f"cp {'' if IS_CONTROL else '-p'} raw/a raw/b", "run", "mv raw/a new; rm raw/b"], "raw/b", False),
    "saved-duplicate": (["cp -p raw/a copy", "run", "protect", *["run"] * IS_CONTROL, "mv raw/a new"], "raw/a", True),
}


def run_scenario() -> None:
    violations = []
    with start_federation(5, "round_trip_ms = 4\nindex_shards = 1") as federation:
        for name, (steps, path, is_expected) in CASES.items():
            root, project = federation.write_files(name, {"raw/a": b"private", "raw/k": b"other", "out/o": b"secret"}), f"{name}-study"
            for arguments in (("publish", root, "--name", name), ("protect", f"{name}:"), ("project", "create", project), ("project", "add", project, f"{name}:")):
                federation.run_command(*arguments, site=OWNER_SITE)
            for step in [*steps, "run", "run"]:
                if step == "run":
                    job_id = start_job(federation, f"{name}:raw", "--every", "1h", "--update-project", project)
                    federation.run_command("job", "wait", job_id, site=OWNER_SITE)
                elif step == "protect":
                    federation.run_command("protect", f"{name}:copy", site=OWNER_SITE)
                else:
                    subprocess.run(step, shell=True, cwd=root, check=True)
            federation.run_command("grant", project, "researcher@site02", site=OWNER_SITE)
            result = federation.run_command("cat", f"{project}:{name}/{path}", site="site02", check=False)
            if (result.returncode == 0) != is_expected:
                violations.append(f"{name}: a new member's cat of {path} exits {result.returncode} with {result.stdout!r}")
    check_promise(not violations, "; ".join(violations))


run_reproduction(run_scenario)
