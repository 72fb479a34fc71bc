"""P86: `audit PROJECT:PATH` lists every change of that path.

objects/key1 enters the project as the target of data/table, and leaves again.
Trigger: it leaves with the removal of the link. With --control it is removed by its own path.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["data/notes", "objects/key1"]})
        for path, text in {"data/table": "../objects/key1"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        federation.run_command("project", "remove", "study", "survey/objects/key1" if IS_CONTROL else "survey/data/table", site="site01")
        result = federation.run_command("cat", "study:survey/objects/key1", site="site02", check=False)
        if result.returncode != 3:
            raise RuntimeError("the target is still in the project")
        for operand in ("study:survey/objects/key1", "survey:objects/key1"):
            actions = [row["action"] for row in federation.list_rows("audit", operand, site="site01")]
            check_promise("remove" in actions, f"the file has left the project, but audit {operand} exits 0 with only {actions}")


run_reproduction(run_scenario)
