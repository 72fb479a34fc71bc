"""P30: `protect PROJECT:PATH` names each target of another owner's links that lacks a copy.

results/table is an absolute link to the unsaved file raw/table. The collection is unpublished and published again.
Trigger: its root has moved meanwhile, and the former root is a link to the new one. With --control, it has not moved.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"raw/table": b"first", "results/notes": b"notes"})
        (root / "results/table").symlink_to(root / "raw/table")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        (root / "raw/table").write_bytes(b"second")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:results", "--links", "content", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        federation.run_command("unpublish", "survey", site="site01")
        if not IS_CONTROL:
            root.symlink_to(root.rename(root.with_name("archive")))
        federation.run_command("publish", root.resolve(), "--name", "survey", site="site01")
        result = federation.run_command("protect", "study:survey/results", site="site02", check=False)
        federation.run_command("protect", "study:survey/results", site="site01")
        read = federation.run_command("cat", "study:survey/raw/table", "--source", "durable", site="site02", check=False)
        check_promise(result.returncode != 0, "the manager's protect exited 0, but the target had no copy")
        check_promise(read.stdout == b"second", "the owner's protect exited 0, but did not save the target")


run_reproduction(run_scenario)
