"""P78, P156: after `project update --links content`, a link keeps its target when another link to it is removed.

data/first is pinned with --links keep, second with --links content, and both lead to objects/key1. `project update --links content`
checks both, and second is removed. Trigger: the update changes no item. With --control an unrelated file has changed.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["data/notes", "objects/key1"]})
        for path, text in {"data/first": "../objects/key1", "second": "objects/key1"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "keep", site="site01")
        federation.run_command("project", "add", "study", "survey:second", "--links", "content", site="site01")
        if IS_CONTROL:
            (root / "data/notes").write_bytes(b"changed")
        federation.run_command("project", "update", "study", "--links", "content", site="site01")
        federation.run_command("project", "remove", "study", "survey/second", site="site01")
        result = federation.run_command("cat", "study:survey/objects/key1", site="site02", check=False)
        check_promise(result.returncode == 0, f"data/first is in the project, but its target has left: {result.stderr!r}")


run_reproduction(run_scenario)
