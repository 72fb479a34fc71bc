"""P4: a file that `protect PROJECT:` saved stays listed after its original is changed.

Trigger: the file is empty, and a snapshot has an empty directory at its path. With --control, no snapshot has the path.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(5) as federation:
        root = federation.write_files("survey", {"notes": b"notes"})
        (root / "done").mkdir()
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:notes" if IS_CONTROL else "survey:", site="site01")
        (root / "done").rmdir()
        (root / "done").touch()
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("protect", "study:", site="site01")
        (root / "done").write_bytes(b"finished")
        federation.run_command("protect", "survey:", site="site01")
        rows = federation.list_rows("ls", "-r", "--versions", "survey:", site="site01")
        versions = [(row["type"], row.get("size", 0)) for row in rows if row["path"] == "done"]
        check_promise(("file", 0) in versions, f"ls --versions lacks the empty file: {versions}")


run_reproduction(run_scenario)
