"""P76: `project add --links content` includes every finished write.

latest -> run, and run/table -> ../objects/table, which is rewritten between two additions.
Trigger: both name latest. With --control they name run.
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {"objects/table": b"first", "run/notes": b"notes"})
        (root / "run/table").symlink_to("../objects/table")
        (root / "latest").symlink_to("run")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        addition = ("project", "add", "study", "survey:run" if IS_CONTROL else "survey:latest", "--links", "content")
        federation.run_command(*addition, site="site01")
        (root / "objects/table").write_bytes(b"second")
        result = federation.run_command(*addition, site="site01")
        read = federation.run_command("cat", "study:survey/objects/table", site="site01", check=False)
        check_promise(
            read.stdout == b"second",
            f"the addition exited 0 with the warnings {result.stderr!r}, but cat printed {read.stdout + read.stderr!r}",
        )


run_reproduction(run_scenario)
