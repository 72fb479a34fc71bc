"""P78: `project add` refuses a link whose target is in the collection but not in the project. `--no-scan` pins the index as it is.

The index has data/scan -> ../v1/scan and v1/scan, both saved.
Trigger: the link is redirected to v2, and v1 is deleted, just before `project add --links content --no-scan`.
With --control, v1 is not deleted.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"data/README": b"text", "v1/scan": b"first", "v2/scan": b"second"})
        (root / "data/scan").symlink_to("../v1/scan")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        (root / "data/scan").unlink()
        (root / "data/scan").symlink_to("../v2/scan")
        if not IS_CONTROL:
            shutil.rmtree(root / "v1")

        result = federation.run_command("project", "add", "study", "survey:data", "--links", "content", "--no-scan", site="site01", check=False)

        if result.returncode != 0:
            print(f"refused: {result.stderr!r}")
            return
        paths = [row["path"] for row in federation.list_rows("find", "study:", site="site01")]
        check_promise({"survey/v1/scan", "survey/v2/scan"} & set(paths), f"the addition exited 0 with {result.stderr!r}, and pinned only {paths}")


run_reproduction(run_scenario)
