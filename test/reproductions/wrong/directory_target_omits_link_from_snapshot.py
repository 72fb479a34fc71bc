"""P78; docs/guides/start.md: `--links content` adds the targets, and a target leaves only with its last link.

table -> views/current/table and all -> views are added, and table is removed. views/current leads to release.
Trigger: table is added from a snapshot that equals the index. With --control it is added from the index.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"release/table": b"table", "release/notes": b"notes"})
        (root / "views").mkdir()
        for path, text in {"views/current": "../release", "table": "views/current/table", "all": "views"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]
        federation.run_command("project", "create", "study", site="site01")
        options = [] if IS_CONTROL else ["--snapshot", snapshot_id]
        federation.run_command("project", "add", "study", "survey:table", "--links", "content", *options, site="site01")
        result = federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
        federation.run_command("project", "remove", "study", "survey/table", site="site01")
        paths = [row["path"] for row in federation.list_rows("find", "study:", site="site01")]
        check_promise("survey/release/table" in paths, f"the addition of all printed {result.stderr!r}, and the project has only {paths}")


run_reproduction(run_scenario)
