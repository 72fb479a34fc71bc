"""P73, P75: a target that was not added by name leaves with its last link.

table -> latest/table. `latest -> v1` is added with --links content, and then points at v2. `table` is added likewise.
Trigger: `latest` was added from a snapshot. With --control it was added from the index.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["v1/table", "v2/table"]})
        for path, text in {"table": "latest/table", "latest": "v1"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        options = [] if IS_CONTROL else ["--snapshot", "1"]
        federation.run_command("project", "add", "study", "survey:latest", "--links", "content", *options, site="site01")
        (root / "latest").unlink()
        (root / "latest").symlink_to("v2")
        federation.run_command("project", "add", "study", "survey:table", "--links", "content", site="site01")
        federation.run_command("project", "remove", "study", "survey/table", "survey/latest", site="site01")
        result = federation.run_command("cat", "study:survey/v2/table", site="site02", check=False)
        check_promise(result.returncode == 3, f"all that was added by name has been removed, but a member read {result.stdout!r}")


run_reproduction(run_scenario)
