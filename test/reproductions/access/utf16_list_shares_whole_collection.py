"""P75, B2: `project add --files-from` shares only the listed files, or refuses the list.

The list names two files. Its second line was appended in UTF-16 without a byte order mark, as `>>` of Windows
PowerShell appends to an existing file. With --control both lines are UTF-8.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"results/a.csv": b"a", "results/b.csv": b"b", "private/patients.csv": b"confidential"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        list_path = federation.work_directory / "list.txt"
        list_path.write_bytes(b"results/a.csv\r\n" + "results/b.csv\r\n".encode("utf-8" if IS_CONTROL else "utf-16-le"))
        addition = federation.run_command(
            "project", "add", "study", "--collection", "survey", "--files-from", list_path, site="site01", check=IS_CONTROL
        )
        read = federation.run_command("cat", "study:survey/private/patients.csv", site="site02", check=False)
        check_promise(
            read.returncode == 3,
            f"a member read {read.stdout!r} from an unlisted file; project add exited {addition.returncode} with {addition.stdout!r}",
        )


run_reproduction(run_scenario)
