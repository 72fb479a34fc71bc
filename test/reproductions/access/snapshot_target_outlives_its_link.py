"""P73, P75: a deleted file that a link pinned from a snapshot leaves with that link.

The link one -> tree/deleted is added from a snapshot, and removed again. The collection no longer has tree/deleted.
Trigger: the project also has the link all -> tree, added from the current files. With --control it does not.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["tree/notes", "tree/deleted"]})
        for path, text in {"one": "tree/deleted", "all": "tree"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "tree/deleted").unlink()
        federation.run_command("project", "add", "study", "survey:one", "--snapshot", "1", "--links", "content", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
        federation.run_command("project", "remove", "study", "survey/one", site="site01")
        federation.run_command("project", "update", "study", "--links", "content", site="site01")
        result = federation.run_command("cat", "study:survey/tree/deleted", site="site02", check=False)
        check_promise(result.returncode == 3, f"after the removal of its link, a member reads the deleted file: {result.stdout!r}")


run_reproduction(run_scenario)
