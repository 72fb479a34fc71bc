"""P81, P65, P163: `project check` accepts a correct download, for every path of up to 8,192 bytes.

The file's path has about 5,000 bytes. With --control it has about 2,000.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

DIRECTORY_NAME = "n" * 200


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"README": b"survey"})
        os.chdir(root)
        for _ in range(10 if IS_CONTROL else 25):
            os.mkdir(DIRECTORY_NAME)
            os.chdir(DIRECTORY_NAME)
        with open("table.csv", "wb") as file:
            file.write(b"1,2\n")
        os.chdir("/")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site01")

        result = federation.run_command("project", "check", "study", output_directory, site="site01", check=False)

        check_promise(result.returncode == 0, f"project check of a correct download exited with code {result.returncode}: {result.stderr[-40:]!r}")


run_reproduction(run_scenario)
