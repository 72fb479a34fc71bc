"""P65, P23: every path that is not excluded is indexed and saved. docs/agent.md takes an existing path literally.

Trigger: in the published directory, the owner excludes its child as `run[1]/`. With --control she writes `./run[1]/`.
"""
import contextlib

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        root = federation.write_files("survey", {"run[1]/scratch": b"scratch", "run1/data": b"results", "README": b"text"})
        with contextlib.chdir(root):
            exclusion = "./run[1]/" if IS_CONTROL else "run[1]/"
            federation.run_command("publish", ".", "--name", "survey", "--exclude", exclusion, site="site01")
        paths = [row["path"] for row in federation.list_rows("ls", "-r", "survey:", site="site01") if row["type"] == "file"]
        check_promise(paths == ["README", "run1/data"], f"publish exited with code 0, and the index has {paths}")


run_reproduction(run_scenario)
