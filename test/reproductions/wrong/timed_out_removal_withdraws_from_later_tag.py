"""P79, P78, G1: a `project remove` that timed out does not undo a tag or an addition that succeeded after it had exited.

The link between the owner's site and the leader of `access` stalls, and `project remove` exits with code 4. The site's core
crashes. Through another core, `project tag` names a version that has the file. When the link recovers, the tag must keep it.

With --link the later command is `project add --links content`, which pins the file as the target of a link.
With --control the later command also includes a `project add` that names the file, which is ordered with the removal.
"""
import os
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

USES_LINK = "--link" in sys.argv
MAX_ATTEMPT_COUNT = 2 if IS_CONTROL else 4


def run_scenario() -> None:
    with start_federation() as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]
        content = os.urandom(10_000)
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
            site = site_order[(site_order.index(leader) + 1) % len(site_order)]
            name, project = f"survey{attempt_index}", f"paper{attempt_index}"
            root = federation.write_files(name, {"a": content})
            (root / "link").symlink_to("a")
            federation.run_command("publish", root, "--name", name, site=site)
            federation.run_command("protect", f"{name}:", site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("project", "add", project, f"{name}:a", site=site)
            time.sleep(2)

            federation.inject_fault("partition", site, "--from", leader)
            removal = federation.run_command("project", "remove", project, f"{name}/a", "--timeout", "1s", site=site, check=False)
            assert removal.returncode == 4, removal.stderr
            federation.inject_fault("kill", f"{site}-core")
            if IS_CONTROL:
                federation.run_command("project", "add", project, f"{name}:a", site=site)
            later_command = ["add", project, f"{name}:link", "--links", "content"] if USES_LINK else ["tag", project, "v1"]
            federation.run_command("project", *later_command, site=site)
            read_command = ["cat", f"{project}:{name}/a", *([] if USES_LINK else ["--tag", "v1"])]
            assert federation.run_command(*read_command, site=site).stdout == content
            federation.inject_fault("heal")
            time.sleep(3)
            federation.inject_fault("start", f"{site}-core")
            result = federation.run_command(*read_command, site=site, check=False)
            check_promise(
                result.stdout == content,
                f"`project remove` exited with code 4, and then `project {' '.join(later_command)}` and cat with code 0, "
                f"but cat later exited with code {result.returncode} in attempt {attempt_index + 1}: {result.stderr!r}",
            )


run_reproduction(run_scenario)
