"""docs/guides/start.md: a target leaves a project only with its last link.

Trigger: a link within a chain is redirected to the target of another link, and `project update --no-scan` pins that.
Then the other link is removed. With --control, the update scans.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"data/README": b"text", "v1/scan": b"first", "v2/scan": b"second"})
        (root / "current").symlink_to("v1")
        (root / "data/scan").symlink_to("../current/scan")
        (root / "data/preview").symlink_to("../v2")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        (root / "current").unlink()
        (root / "current").symlink_to("v2")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "update", "study", *([] if IS_CONTROL else ["--no-scan"]), site="site01")

        federation.run_command("project", "remove", "study", "survey/data/preview", site="site01")

        paths = [row["path"] for row in federation.list_rows("find", "study:", site="site01")]
        check_promise("survey/v2/scan" in paths, f"the target of data/scan has left the project, which has {paths}")


run_reproduction(run_scenario)
