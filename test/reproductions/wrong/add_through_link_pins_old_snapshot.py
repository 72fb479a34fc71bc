"""P76, B23: `project add` pins the current version of a file, with every finished write, or fails.

A protected directory is renamed, and a symbolic link keeps its old name. The owner edits a file, and adds it by the
path that still opens it. With --control the directory stays in place. A refusal passes, and so does a warning.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OLD_CONTENT, NEW_CONTENT = b"name,result\nAlice Example,1\n", b"id,result\n0001,1\n"


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"results/table.csv": OLD_CONTENT})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        if not IS_CONTROL:
            (root / "results").rename(root / "results-2027")
            (root / "results").symlink_to("results-2027")
        (root / "results/table.csv").write_bytes(NEW_CONTENT)
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")

        addition = federation.run_command("project", "add", "study", "survey:results/table.csv", site="site01", check=False)

        if addition.returncode == 0 and not addition.stderr:
            content = federation.run_command("cat", "study:survey/results/table.csv", site="site02").stdout
            check_promise(
                content == NEW_CONTENT,
                f"project add exited with code 0 and printed only {addition.stdout!r}; the member read {content!r}, expected {NEW_CONTENT!r}",
            )


run_reproduction(run_scenario)
