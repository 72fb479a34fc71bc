"""P75, P156: `project add --collection NAME ""` does not share files that the user has not named.

Trigger: the operand is empty, as from an unset shell variable. With --control it is "public".
"""

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        root = federation.write_files("survey", {path: path.encode() for path in ["public", "private"]})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("project", "add", "study", "--collection", "survey", "public" if IS_CONTROL else "", site="site01", check=False)
        result = federation.run_command("cat", "study:survey/private", site="site02", check=False)
        check_promise(result.returncode == 3, f"an empty operand has shared the whole collection: {result.stdout!r}")


run_reproduction(run_scenario)
