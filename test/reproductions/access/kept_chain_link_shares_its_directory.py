"""P75, P77: a link within a chain adds only what that chain uses.

table -> views/current/table, and views/current -> ../release. The project needs only release/table.
Trigger: the link `all -> views` was also added, and removed again. With --control it is never added.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["views/notes", "release/table", "release/private"]})
        for path, text in {"all": "views", "views/current": "../release", "table": "views/current/table"}.items():
            (root / path).symlink_to(text)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "add", "study", "survey:all", "--links", "content", site="site01")
        federation.run_command("project", "add", "study", "survey:table", "--links", "content", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "remove", "study", "survey/all", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        arguments = ("cat", "study:survey/release/private")
        assert federation.run_command(*arguments, site="site02", check=False).returncode == 3
        update = federation.run_command("project", "update", "study", "--links", "content", site="site01")
        result = federation.run_command(*arguments, site="site02", check=False)
        check_promise(
            result.returncode == 3,
            f"no file changed, but the update printed {update.stdout + update.stderr!r} and a member read {result.stdout!r}",
        )


run_reproduction(run_scenario)
