"""P66, P76: `project add` pins current versions, and an excluded path is not among them.

A directory is protected, and then excluded. The owner adds every top-level name, as the shell expands
`project add study --collection survey *`. With --control the exclusion precedes the protect.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"results/a.csv": b"a", "private/patients.csv": b"confidential"})
        federation.run_command("publish", root, "--name", "survey", *(["--exclude", "/private"] if IS_CONTROL else []), site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("publish", root, "--name", "survey", "--exclude", "/private", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        addition = federation.run_command("project", "add", "study", "--collection", "survey", *os.listdir(root), site="site01", check=False)
        federation.run_command("cat", "study:survey/results/a.csv", site="site02")
        read = federation.run_command("cat", "study:survey/private/patients.csv", site="site02", check=False)
        check_promise(
            read.returncode == 3,
            f"a member read {read.stdout!r} from an excluded file; project add exited {addition.returncode} with stderr={addition.stderr!r}",
        )


run_reproduction(run_scenario)
