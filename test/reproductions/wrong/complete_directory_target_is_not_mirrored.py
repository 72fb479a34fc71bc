"""P77, P78: `project update` mirrors a directory that `--links content` has added as a link's target.

Trigger: the project already has the only file of run, for another link, when latest -> run is added. With --control the order is reversed.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"run/table": b"table"})
        (root / "table").symlink_to("run/table")
        (root / "latest").symlink_to("run")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        for link in ("latest", "table") if IS_CONTROL else ("table", "latest"):
            federation.run_command("project", "add", "study", f"survey:{link}", "--links", "content", site="site01")
        federation.write_files("survey", {"run/new": b"new"})
        result = federation.run_command("project", "update", "study", site="site01")
        paths = [row["path"] for row in federation.list_rows("find", "study:", site="site01")]
        check_promise("survey/run/new" in paths, f"the update printed {result.stderr!r}, and the project has only {paths}")


run_reproduction(run_scenario)
