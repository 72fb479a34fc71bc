"""P157: if some files fail, the rest are completed, and each failure is named.

The list for `project remove --files-from` has a spreadsheet's header row. With --control its first row is a mistyped
path of the collection. A message that says that nothing was changed passes.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"notes": b"notes", "patients.csv": b"confidential"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        list_path = federation.work_directory / "list.csv"
        list_path.write_text(("survey/typo" if IS_CONTROL else "path") + "\r\nsurvey/patients.csv\r\n")

        removal = federation.run_command("project", "remove", "study", "--files-from", list_path, site="site01", check=False)

        read = federation.run_command("cat", "study:survey/patients.csv", site="site02", check=False)
        check_promise(
            read.returncode != 0 or b"nothing was" in removal.stderr,
            f"project remove exited with code {removal.returncode} and named only the header ({removal.stderr!r}), "
            "but the member still reads patients.csv",
        )


run_reproduction(run_scenario)
