"""Guide, Sharing: a target leaves only with its last link (P77, P78).

first and second both lead to current/table, and current -> release.
Trigger: first was also added before current existed. With --control it was not.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {"release/table": b"table"})
        (root / "first").symlink_to("current/table")
        (root / "second").symlink_to("current/table")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:first", site="site01")
        (root / "current").symlink_to("release")
        federation.run_command("project", "add", "study", "survey:second", "--links", "content", site="site01")
        federation.run_command("project", "add", "study", "survey:first", site="site01")
        federation.run_command("project", "update", "study", site="site01")
        federation.run_command("project", "remove", "study", "survey/second", site="site01")
        paths = [row["path"] for row in federation.list_rows("ls", "-r", "study:", site="site01")]
        check_promise("survey/release/table" in paths, f"the target of survey/first has left the project, which has {paths}")


run_reproduction(run_scenario)
