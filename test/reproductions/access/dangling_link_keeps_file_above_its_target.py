"""P73, P80: a target that was not added by name leaves a project with its last link.

Trigger: the project also has a dangling link to a path beneath that file. With --control, it does not.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"run": b"patients"})
        for link, text in {"all": "run", "table": "run/table"}.items():
            (root / link).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
        (root / "run").rename(root / "moved")
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:table", "--links", "content", site="site01")
        (root / "moved").rename(root / "run")

        federation.run_command("project", "remove", "study", "survey/all", site="site01")

        result = federation.run_command("cat", "study:survey/run", site="site02", check=False)
        check_promise(result.stdout != b"patients", "a member reads a file to which no link of the project leads")


run_reproduction(run_scenario)
