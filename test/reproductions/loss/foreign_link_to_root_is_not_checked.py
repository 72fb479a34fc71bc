"""P30: `protect PROJECT:PATH` names each target of another owner's links that lacks a copy.

results/all is an absolute link to the root, which has the unsaved file table.
Trigger: the root directory and the collection have different names. With --control they have the same.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey" if IS_CONTROL else "work", {"table": b"first", "results/notes": b"notes"})
        (root / "results/all").symlink_to(root)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "table").write_bytes(b"second")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        result = federation.run_command("protect", "study:survey/results", site="site02", check=False)
        check_promise(b"survey/table" in result.stderr, f"protect exited {result.returncode} with {result.stderr!r}")


run_reproduction(run_scenario)
