"""P78: a target stays in a project until its last link leaves.

Trigger: `table` is added after the origin has lost the pinned link that it passes through. With --control, that link stays.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"first/table": b"table"})
        for link, text in {"all": "run", "table": "run/table", "run": "first"}.items():
            (root / link).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
        if not IS_CONTROL:
            (root / "run").unlink()
        federation.run_command("project", "add", "study", "survey:table", "--links", "content", site="site01")

        federation.run_command("project", "remove", "study", "survey/all", site="site01")

        result = federation.run_command("cat", "study:survey/first/table", site="site02", check=False)
        check_promise(result.stdout == b"table", f"the target of the remaining link has left the project: {result.stderr!r}")


run_reproduction(run_scenario)
