"""G1: an error names the node that has not answered.

A manager protects a directory of a project. It has another owner's absolute link, which only that owner's agent can resolve.
Trigger: the owner's gateway is paused. With --control, it is stopped.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"raw/table": b"table", "results/notes": b"notes"})
        (root / "results/link").symlink_to(root / "raw/table")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.write_files("survey", {"raw/unsaved": b"unsaved"})
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        federation.inject_fault("kill" if IS_CONTROL else "pause", "site01-gateway")
        result = federation.run_command("protect", "study:survey/results", "--timeout", "5s", site="site02", check=False)
        print(result.stderr.decode())
        check_promise(
            result.returncode == 4 and b"no core answered" not in result.stderr and b"@site01" in result.stderr,
            f"every core runs, but protect exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
