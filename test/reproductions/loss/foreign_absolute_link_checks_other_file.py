"""P30: `protect PROJECT:PATH` names each target of another owner's links that lacks a copy.

The root is .../survey, and results/table is an absolute link to its unsaved file table.
Trigger: the collection also has a saved survey/table. With --control that is nested/table.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        other_path = "nested/table" if IS_CONTROL else "survey/table"
        root = federation.write_files("survey", {"table": b"first", other_path: b"other", "results/notes": b"notes"})
        (root / "results/table").symlink_to(root / "table")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "table").write_bytes(b"second")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        result = federation.run_command("protect", "study:survey/results", site="site02", check=False)
        (root / "table").unlink()
        read = federation.run_command("cat", "study:survey/table", site="site02", check=False)
        check_promise(result.returncode != 0 or read.returncode == 0, f"protect exited 0 with {result.stderr!r}, but the target is lost: {read.stderr!r}")


run_reproduction(run_scenario)
