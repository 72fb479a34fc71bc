"""P80: a collection's owner can always withdraw a path, also from tags.

A project has 100,000 links with their targets, and 120 tags. The owner removes one link.
Trigger: the targets were added by --links content. With --control they were added by name.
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
        paths = ["survey:data", "survey:objects"] if IS_CONTROL else ["survey:data"]
        federation.run_command("project", "add", "study", *paths, "--links", "content", site="site01")
        for index in range(TAG_COUNT):
            federation.run_command("project", "tag", "study", f"release{index}", "--allow-unprotected", site="site01")
        start_time = time.monotonic()
        result = federation.run_command("project", "remove", "study", "survey/data/1", site="site01", check=False)
        summary = f"the removal exited with code {result.returncode} after {time.monotonic() - start_time:.0f} s: {result.stderr!r}"
        print(summary)
        check_promise(result.returncode == 0, summary)


run_reproduction(run_scenario)
