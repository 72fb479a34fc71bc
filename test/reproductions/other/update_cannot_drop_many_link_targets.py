"""P77, P163: `project update` mirrors the deletion of links that were added within the documented limits.

Five directories of 1,000 links with long targets are added one at a time. The owner deletes the links, and updates the project.
With the names of git-annex, about 200,000 links have the same size. Trigger: all five directories. With --control only one.
"""
import os
import secrets

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

DIRECTORY_COUNT = 5
LINK_COUNT = 1000
COMPONENT_COUNT = 15


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        root = federation.write_files("survey", {f"data{number}/notes": b"notes" for number in range(DIRECTORY_COUNT)})
        for number in range(DIRECTORY_COUNT):
            for index in range(LINK_COUNT):
                target = "/".join(["objects", *(secrets.token_urlsafe(187) for _ in range(COMPONENT_COUNT))])
                os.makedirs((root / target).parent)
                (root / target).write_bytes(b"content")
                (root / f"data{number}/link{index}").symlink_to(f"../{target}")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        for number in range(DIRECTORY_COUNT):
            addition = federation.run_command("project", "add", "study", f"survey:data{number}", "--links", "content", site="site01")
            if addition.stderr:
                raise RuntimeError(f"the addition warned: {addition.stderr[:300]!r}")
        for link in list(root.glob("data0/link*" if IS_CONTROL else "data*/link*")):
            link.unlink()
        update = federation.run_command("project", "update", "study", site="site01", check=False)
        check_promise(update.returncode == 0, f"project update exits {update.returncode}: {update.stderr[-400:]!r}")


run_reproduction(run_scenario)
