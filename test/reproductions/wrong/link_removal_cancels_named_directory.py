"""P77: a directory that was added by name stays in the project, and is mirrored, when a link is removed.

tree/output is added by name. A job recreates it, and the link all -> tree is added and removed again.
Trigger: an update has seen tree/output absent when the link is added. With --control that update is left out.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["tree/notes", "tree/output/first"]})
        for path, text in {"all": "tree"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:tree/output", site="site01")
        shutil.rmtree(root / "tree/output")
        if not IS_CONTROL:
            federation.run_command("project", "update", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
        federation.write_files("survey", {"tree/output/second": b"second"})
        federation.run_command("project", "update", "study", site="site01")
        federation.run_command("project", "remove", "study", "survey/all", site="site01")
        federation.run_command("project", "update", "study", site="site01")
        result = federation.run_command("cat", "study:survey/tree/output/second", site="site02", check=False)
        check_promise(result.returncode == 0, f"the directory that was added by name has left the project: {result.stderr!r}")


run_reproduction(run_scenario)
