"""P73, P80: after `project remove PATH`, a member cannot read that file.

data/patients.csv is a git-annex link, and the owner removes it from the project.
Trigger: data also has the alias latest.csv -> patients.csv, which dangles after the removal. With --control it has none.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["data/notes", "objects/key1"]})
        for path, text in {"data/patients.csv": "../objects/key1"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        if not IS_CONTROL:
            (root / "data/latest.csv").symlink_to("patients.csv")
        federation.run_command("project", "add", "study", "survey:data", "--links", "content", site="site01")
        removal = federation.run_command("project", "remove", "study", "survey/data/patients.csv", site="site01")
        federation.run_command("project", "update", "study", site="site01")
        result = federation.run_command("cat", "study:survey/objects/key1", site="site02", check=False)
        check_promise(
            result.returncode == 3,
            f"the removal printed {removal.stdout + removal.stderr!r} and no link leads to the target, but a member read {result.stdout!r}",
        )


run_reproduction(run_scenario)
