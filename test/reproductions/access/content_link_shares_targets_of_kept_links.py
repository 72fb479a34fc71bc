"""P78: `--links keep` pins only the links, and a target that was added for a link leaves with it.

run has raw -> ../private/raw and is added with --links keep. latest -> run is added and removed.
Trigger: latest is added with --links content. With --control it is added with --links keep.
With --changed, run has a new file by then.
"""
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {"private/raw": b"raw", "run/notes": b"notes"})
        (root / "run/raw").symlink_to("../private/raw")
        (root / "latest").symlink_to("run")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:run", "--links", "keep", site="site01")
        if "--changed" in sys.argv:
            federation.write_files("survey", {"run/new": b"new"})
        federation.run_command("project", "add", "study", "survey:latest", "--links", "keep" if IS_CONTROL else "content", site="site01")
        federation.run_command("project", "remove", "study", "survey/latest", site="site01")
        paths = [row["path"] for row in federation.list_rows("find", "study:", site="site01")]
        check_promise("survey/private/raw" not in paths, f"after the removal of latest, the project has {paths}")


run_reproduction(run_scenario)
