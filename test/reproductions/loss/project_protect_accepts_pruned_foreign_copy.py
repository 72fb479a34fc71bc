"""P30, G3: `protect PROJECT:` names each file of another owner that lacks a lasting copy.

The project pins another owner's version, which only a pruned snapshot still has. With --control nothing is pruned.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nretention_period = "10s"') as federation:
        root = federation.write_files("survey", {"table": b"version 1"})
        federation.run_command("publish", root, "--name", "survey", site="site02")
        federation.run_command("protect", "survey:", site="site02")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("grant", "study", "researcher@site02", "--role", "manager", site="site01")
        federation.run_command("project", "add", "study", "survey:table", site="site02")
        (root / "table").write_bytes(b"version 2")
        federation.run_command("protect", "survey:", site="site02")
        if not IS_CONTROL:
            federation.run_command("snapshot", "prune", "survey", "--keep-last", 1, site="site02")
        protection = federation.run_command("protect", "study:", site="site01", check=IS_CONTROL)
        if protection.returncode != 0 and b"survey/table" in protection.stderr:
            return

        def read_item() -> bytes:
            return federation.run_command("cat", "study:survey/table", site="site01", check=False).stdout

        wait_until(lambda: read_item() != b"version 1", 40, 2)
        read = federation.run_command("cat", "study:survey/table", site="site01", check=False)
        check_promise(read.stdout == b"version 1", f"protect exited {protection.returncode}, and after the retention period cat gives {read.stderr!r}")


run_reproduction(run_scenario)
