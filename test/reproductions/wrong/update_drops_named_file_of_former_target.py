"""P77; researcher-guide, Sharing: `project update` keeps the old version of a named file that is gone.

A link adds the directory `release`. Its file `table` is added by name, the link is removed, and the original is deleted.
Trigger: the file had been removed from the project before it was named. With --control it had not.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["release/table", "release/notes"]})
        (root / "latest").symlink_to("release")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:latest", "--links", "content", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "remove", "study", "survey/release/table", site="site01")
        federation.run_command("project", "add", "study", "survey:release/table", site="site01")
        federation.run_command("project", "remove", "study", "survey/latest", site="site01")
        federation.run_command("protect", "study:", site="site01")
        (root / "release/table").unlink()
        update = federation.run_command("project", "update", "study", site="site01")
        result = federation.run_command("cat", "study:survey/release/table", site="site01", check=False)
        check_promise(result.stdout == b"release/table", f"the update printed {update.stdout!r}, and `cat` {result.stderr!r}")


run_reproduction(run_scenario)
