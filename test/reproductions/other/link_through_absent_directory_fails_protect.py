"""P30: `protect PROJECT:PATH` fails only for another owner's unsaved files that PATH holds or leads to.

Trigger: PATH has the dangling link ROOT/absent/../table, and `table` is unsaved. With --control, the link is ROOT/absent/table.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"results/notes": b"notes"})
        (root / "results/link").symlink_to(root / ("absent/table" if IS_CONTROL else "absent/../table"))
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "table").write_bytes(b"table")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:results", "survey:table", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")

        result = federation.run_command("protect", "study:survey/results", site="site02", check=False)

        check_promise(result.returncode == 0, f"protect exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
