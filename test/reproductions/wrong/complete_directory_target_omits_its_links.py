"""P78: `project add --links content` pins the targets of the links in a target directory, or names them.

all -> views, whose only entry is current -> ../release. table -> views/current/table.
Trigger: table is added before all. With --control it is added afterwards.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {"release/table": b"table", "release/figure": b"figure"})
        (root / "views").mkdir()
        for path, text in {"all": "views", "views/current": "../release", "table": "views/current/table"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        warnings = b""
        for path in ["all", "table"] if IS_CONTROL else ["table", "all"]:
            warnings += federation.run_command("project", "add", "study", f"survey:{path}", "--links", "content", site="site01").stderr
        federation.run_command("project", "remove", "study", "survey/table", site="site01")
        paths = [row["path"] for row in federation.list_rows("ls", "-r", "study:", site="site01")]
        check_promise(
            {"survey/release/table", "survey/release/figure"} <= set(paths), f"the project has {paths}, after the warnings {warnings!r}"
        )


run_reproduction(run_scenario)
