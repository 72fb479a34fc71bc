"""P157, P76, P80: a path that matches nothing fails alone, and the other operands are completed or named.

The owner withdraws one list of files from several projects. The first 8,192 lines are of a collection that this project
lacks, and the last line is shared. `project remove` must revoke that file, or name it as a failure.
`project add` gets a list whose first 8,192 paths do not exist.
The control has 8,191 such lines.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

UNMATCHED_COUNT = 8191 if IS_CONTROL else 8192


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"patient7": b"withdrawn", "table": b"new"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:patient7", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        list_path, problems = federation.work_directory / "list", []
        for verb, prefix, name, expected_code in [("remove", "images:", "patient7", 3), ("add", "survey:old/", "table", 0)]:
            list_path.write_text("".join(f"{prefix}{index}\n" for index in range(UNMATCHED_COUNT)) + f"survey:{name}\n")
            change = federation.run_command("project", verb, "study", "--files-from", list_path, site="site01", check=False)
            read = federation.run_command("cat", f"study:survey/{name}", site="site02", check=False)
            if read.returncode != expected_code and name.encode() not in change.stderr:
                problems.append(
                    f"project {verb} exited with code {change.returncode} and only {change.stderr[-300:]!r}, but skipped "
                    f"{name}: the member's cat exits with code {read.returncode}"
                )
        check_promise(not problems, "; ".join(problems))


run_reproduction(run_scenario)
