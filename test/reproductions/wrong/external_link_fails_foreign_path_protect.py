"""P30, P156: `protect PROJECT:PATH` fails for another owner's file only if PATH has it, or a link in PATH leads to it.

The owner has saved results, whose link leaves the collection. The project also has the unsaved, unrelated directory raw.
Trigger: the link's text is /scratch/lab/raw. With --control it is /scratch/lab/input.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"raw/table": b"table", "results/notes": b"notes"})
        (root / "results/input").symlink_to("/scratch/lab/input" if IS_CONTROL else "/scratch/lab/raw")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("protect", "study:survey/results", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        result = federation.run_command("protect", "study:survey/results", site="site02", check=False)
        check_promise(result.returncode == 0, f"the owner's protect exited 0, and the manager's {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
