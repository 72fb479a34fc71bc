"""P32, P30, G1: a new `protect` cancels a release, also while one store is down.

The published directory is empty, as if unmounted, so the item is still current. `unprotect` has released its copy.
Trigger: one store of that copy is down during `protect PROJECT:`. With --control, all stores run.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(7, settings='round_trip_ms = 4\nretention_period = "10s"') as federation:
        root = federation.write_files("survey", {"table": b"version 1"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:table", site="site01")
        federation.run_command("protect", "study:", site="site01")
        shutil.rmtree(root)
        root.mkdir()
        if not IS_CONTROL:
            stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
            federation.inject_fault("kill", max(fragment["site"] for fragment in stripe["fragments"]) + "-store")
            assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["stripes"]["degraded"], 60)
        federation.run_command("unprotect", "survey:table", site="site01")
        protection = federation.run_command("protect", "study:", site="site01", check=False)

        def read_item() -> bytes:
            return federation.run_command("cat", "study:survey/table", "--timeout", "10s", site="site01", check=False).stdout

        assert read_item() == b"version 1", "the copy was deleted before the protect"
        check_promise(
            not wait_until(lambda: read_item() != b"version 1", 25, 2),
            f"the copy was readable, but protect exited with code {protection.returncode}, and it was deleted: {protection.stderr!r}")


run_reproduction(run_scenario)
