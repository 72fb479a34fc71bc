"""P80, P156: once `project remove` has withdrawn a file from a frozen project, `unprotect` releases it.

Trigger: the file is withdrawn as the target of the link data/table. With --control it is withdrawn by its own path.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["data/notes", "objects/key1"]})
        for path, text in {"data/table": "../objects/key1"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        federation.run_command("protect", "study:", site="site01")
        federation.run_command("project", "freeze", "study", site="site01")
        federation.run_command("project", "remove", "study", "survey/objects/key1" if IS_CONTROL else "survey/data/table", site="site01")
        result = federation.run_command("unprotect", "survey:objects/key1", site="site01", check=False)
        check_promise(result.returncode == 0, f"unprotect exits {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
