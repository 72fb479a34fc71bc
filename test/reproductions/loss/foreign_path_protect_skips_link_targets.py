"""P30: `protect PROJECT:PATH` names each file of another owner that lacks a copy.

Trigger: the file without a copy is the pinned target of a link in PATH. With --control, PATH is the whole project.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"objects/table": b"first", "results/notes": b"notes"})
        (root / "results/table").symlink_to("../objects/table")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "objects/table").write_bytes(b"second")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:results", "--links", "content", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        result = federation.run_command("protect", "study:" if IS_CONTROL else "study:survey/results", site="site02", check=False)
        (root / "objects/table").unlink()
        read = federation.run_command("cat", "study:survey/objects/table", site="site02", check=False)
        check_promise(
            result.returncode != 0 or read.returncode == 0,
            f"protect exited 0 with the warnings {result.stderr!r}, but the link's content is lost: {read.stderr!r}",
        )


run_reproduction(run_scenario)
