"""docs/commands.md: `project list` names every project and tag that serves files of a collection, and a timeout counts only time without progress.

A project has 100,000 links with their targets, and 120 tags.
Trigger: the owner removes one link before the listing. With --control, nothing is removed.
"""

import hashlib
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

LINK_COUNT, TAG_COUNT = 100_000, 120


def get_object_path(index: int) -> str:
    """Return a path in the layout of git-annex."""
    digest = hashlib.sha256(b"%d" % index).hexdigest()
    return f"objects/{digest[:2]}/{digest[2:3]}/SHA256E-s5--{digest}.dat"


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {get_object_path(index): b"%d" % index for index in range(LINK_COUNT)})
        (root / "data").mkdir()
        for index in range(LINK_COUNT):
            (root / f"data/{index}").symlink_to(f"../{get_object_path(index)}")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        for index in range(TAG_COUNT):
            federation.run_command("project", "tag", "study", f"release{index}", "--allow-unprotected", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "remove", "study", "survey/data/1", site="site01")
        start_time = time.monotonic()
        result = federation.run_command("project", "list", "survey:data/2", site="site01", check=False, timeout_seconds=900)
        summary = f"project list exited with code {result.returncode} after {time.monotonic() - start_time:.0f} s: {result.stderr!r}"
        print(summary)
        check_promise(result.returncode == 0 and result.stdout.count(b"tag release") == TAG_COUNT, summary)


run_reproduction(run_scenario)
