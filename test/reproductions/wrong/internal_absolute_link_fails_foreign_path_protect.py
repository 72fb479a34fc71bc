"""P30, P156: `protect PROJECT:PATH` fails only for files of PATH and the targets of its links.

results/table is an absolute link to the saved file raw/table of the same collection.
Trigger: the project has an unrelated, unsaved file table in the root. With --control that is named summary.
With --collection-name, the target is raw/survey, which is named like the collection, and any unsaved file fails.
"""
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        uses_collection_name = "--collection-name" in sys.argv
        target = "raw/survey" if uses_collection_name and not IS_CONTROL else "raw/table"
        root = federation.write_files("survey", {target: b"target", "results/notes": b"notes"})
        (root / "results/table").symlink_to(root / target)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.write_files("survey", {"summary" if IS_CONTROL or uses_collection_name else "table": b"unrelated"})
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        result = federation.run_command("protect", "study:survey/results", site="site02", check=False)
        check_promise(result.returncode == 0, f"protect of a saved path and target exits {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
