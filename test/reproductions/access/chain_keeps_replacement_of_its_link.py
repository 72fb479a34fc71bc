"""P73, P80: a target that was not added by name leaves a project with its last link.

Trigger: that target is a directory, and has replaced a link that the chain of `table` passed through.
With --control, `table` is added again after the replacement.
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
        federation.run_command("project", "add", "study", "survey:table", "--links", "content", site="site01")
        (root / "run").unlink()
        federation.write_files("survey", {"run/table": b"table", "run/private": b"patients"})
        federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
        if IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:table", "--links", "content", site="site01")

        federation.run_command("project", "remove", "study", "survey/all", site="site01")

        result = federation.run_command("cat", "study:survey/run/private", site="site02", check=False)
        check_promise(result.stdout != b"patients", "a member reads a file to which no link of the project leads")


run_reproduction(run_scenario)
