"""P76, P77: adding a directory again includes every finished write to the files that the project has in it.

`a/b` is removed from the project, and `a/b/c` is added by name. The file changes, and the owner adds `a` again.
With --control `a/b` is not removed.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"a/README": b"a", "a/b/c": b"version 1", "a/b/d": b"d"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:a", site="site01")
        if not IS_CONTROL:
            federation.run_command("project", "remove", "study", "survey/a/b", site="site01")
        federation.run_command("project", "add", "study", "survey:a/b/c", site="site01")
        (root / "a/b/c").write_bytes(b"version 2")
        addition = federation.run_command("project", "add", "study", "survey:a", site="site01")
        read = federation.run_command("cat", "study:survey/a/b/c", site="site01", check=False)
        check_promise(
            read.stdout == b"version 2", f"project add exited 0 with {addition.stderr!r}, and cat exited {read.returncode} with {read.stderr!r}"
        )


run_reproduction(run_scenario)
