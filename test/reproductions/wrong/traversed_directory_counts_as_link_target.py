"""P78: project add refuses a link whose target is in the collection but not in the project.

Trigger: another link of the project enters and leaves the target directory. With --control it does not.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"x/data": b"data", "y/t": b"t"})
        (root / "first").symlink_to("y/t" if IS_CONTROL else "x/../y/t")
        (root / "second").symlink_to("x")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "add", "study", "survey:first", "--links", "content", site="site01")

        result = federation.run_command("project", "add", "study", "survey:second", "--snapshot", "1", site="site01", check=False)

        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site01")
        check_promise(
            result.returncode or (output_directory / "survey/second/data").exists(),
            f"project add exited with code 0 and stderr {result.stderr!r}, and the fetched link leads to an empty directory",
        )


run_reproduction(run_scenario)
