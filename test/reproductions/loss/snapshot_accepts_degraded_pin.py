"""B20, P2: a file that `protect` reports as saved survives the loss of two more sites.

A file of snapshot 1 is released, and one store of its copy is down. `protect COLLECTION:` must upload it again.
Trigger: a `protect PROJECT:` failed before, while the original was absent. With --control, that command is omitted.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(7) as federation:
        root = federation.write_files("survey", {"table": b"version 1"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:table", site="site01")
        stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
        holders = sorted({fragment["site"] for fragment in stripe["fragments"]})
        federation.run_command("unprotect", "survey:table", site="site01")
        federation.inject_fault("kill", holders.pop() + "-store")
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["stripes"]["degraded"], 60)
        moved_path = (root / "table").rename(root.parent / "table")
        if not IS_CONTROL:
            federation.run_command("protect", "study:", site="site01", check=False)
        moved_path.rename(root / "table")
        protection = federation.run_command("protect", "survey:", site="site01")
        (root / "table").unlink()
        for holder in holders[-2:]:
            federation.inject_fault("kill", holder + "-store")
        result = federation.run_command("cat", "study:survey/table", "--timeout", "8s", site="site01", check=False)
        check_promise(
            result.stdout == b"version 1",
            f"protect exited 0 with {protection.stdout!r}, but after two more store losses cat gives {result.stderr!r}")


run_reproduction(run_scenario)
