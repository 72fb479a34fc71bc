"""P78, P156: a change that leaves a link without its target is refused, or names the link.

Trigger: `latest` is pointed at the next run between two additions of links that pass through it.
With --control it is unchanged.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {f"runs/{run}/{name}": (run + name).encode() for run in ("r1", "r2") for name in "ab"})
        (root / "latest").symlink_to("runs/r1")
        (root / "figure-a").symlink_to("latest/a")
        (root / "figure-b").symlink_to("latest/b")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:figure-a", "--links", "content", site="site01")
        if not IS_CONTROL:
            (root / "latest").unlink()
            (root / "latest").symlink_to("runs/r2")

        result = federation.run_command("project", "add", "study", "survey:figure-b", "--links", "content", site="site01", check=False)

        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "study:", output_directory, site="site01", check=False)
        check_promise(
            result.returncode or b"figure-a" in result.stderr or (output_directory / "survey/figure-a").exists(),
            f"project add exited with code 0 and stderr {result.stderr!r}, and figure-a now dangles in a fetch",
        )


run_reproduction(run_scenario)
