"""P77: `project update --links content` drops a deleted file from a directory that a link has added.

The link one -> tree/inner is added with --links content, tree/inner/private is deleted, and the project is updated.
Trigger: the link all -> tree is added before one, and removed after it. With --control it is never added.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["tree/notes", "tree/inner/public", "tree/inner/private"]})
        for path, text in {"all": "tree", "one": "tree/inner"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
        federation.run_command("project", "add", "study", "survey:one", "--links", "content", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "remove", "study", "survey/all", site="site01")
        federation.run_command("protect", "study:", site="site01")
        (root / "tree/inner/private").unlink()
        federation.run_command("project", "update", "study", "--links", "content", site="site01")
        result = federation.run_command("cat", "study:survey/tree/inner/private", site="site02", check=False)
        check_promise(result.returncode == 3, f"after its deletion and an update, a member reads the file: {result.stdout!r}")


run_reproduction(run_scenario)
