"""docs/guides/start.md: `--no-scan` pins the index as it is, and a target leaves a project only with its last link.

Trigger: a link within a chain is redirected, and `project add --links content --no-scan` runs before the agent has indexed that.
With --control, the addition scans.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"data/README": b"text", "v1/scan": b"first", "v2/scan": b"second"})
        (root / "current").symlink_to("v1")
        (root / "data/scan").symlink_to("../current/scan")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        (root / "current").unlink()
        (root / "current").symlink_to("v2")

        options = [] if IS_CONTROL else ["--no-scan"]
        result = federation.run_command("project", "add", "study", "survey:data", "--links", "content", *options, site="site01", check=False)

        paths = [row["path"] for row in federation.list_rows("find", "study:", site="site01")]
        expected = "survey/v2/scan" if IS_CONTROL else "survey/v1/scan"
        check_promise(expected in paths, f"the addition exited with code {result.returncode}, and left {paths}")


run_reproduction(run_scenario)
