"""P30: `protect PROJECT:PATH` names each target of another owner's links that lacks a copy.

current -> runs/v1, and results/table is an absolute link to the unsaved file runs/table.
Trigger: its text is ROOT/current/../table. With --control it is ROOT/runs/table.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"runs/table": b"first", "runs/v1/log": b"log", "results/notes": b"notes"})
        (root / "current").symlink_to("runs/v1")
        (root / "results/table").symlink_to(root / ("runs/table" if IS_CONTROL else "current/../table"))
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "runs/table").write_bytes(b"second")
        assert (root / "results/table").read_bytes() == b"second"
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        result = federation.run_command("protect", "study:survey/results", site="site02", check=False)
        (root / "runs/table").unlink()
        read = federation.run_command("cat", "study:survey/runs/table", site="site02", check=False)
        check_promise(result.returncode != 0 or read.returncode == 0, f"protect exited 0, but the target is lost: {read.stderr!r}")


run_reproduction(run_scenario)
