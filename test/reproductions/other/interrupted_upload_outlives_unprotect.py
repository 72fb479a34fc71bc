"""B16, P34: after `unprotect`, the retention period and `compact`, no fragment of the collection remains.

Trigger: the `protect` of a file of several stripes is interrupted after its first. With --control, it completes.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

# Exceeds the 60 s after which the session of an interrupted protect expires.
DELETION_TIMEOUT_SECONDS = 80


def run_scenario() -> None:
    settings = 'round_trip_ms = 4\nretention_period = "1s"'
    with start_federation(site_count=10, settings=settings, get_site_settings=lambda number: "disk_count = 10") as federation:
        def count_committed_stripes() -> int:
            return sum(row["state"] == "committed" for row in federation.list_rows("stripe", "list", site="site02", role="admin"))

        def erase_collection() -> bool:
            federation.run_command("unprotect", "survey:", site="site01", check=False)
            federation.run_command("compact", "survey", site="site01", check=False)
            return count_committed_stripes() == 0

        root = federation.write_files("survey", {"large": os.urandom(1300 << 20)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        if IS_CONTROL:
            federation.run_command("protect", "survey:", site="site01")
        else:
            federation.inject_fault("set-link", "site01", 400)
            with federation.start_command("protect", "survey:", site="site01") as protect:
                try:
                    assert wait_until(count_committed_stripes, 240, 0.1), "no stripe was committed"
                    federation.inject_fault("kill", "site01-agent")
                finally:
                    protect.kill()
            federation.inject_fault("start", "site01-agent")
            assert not federation.run_json("stat", "survey:large", site="site01")["durable"], "the file was saved too early"
        is_erased = wait_until(erase_collection, DELETION_TIMEOUT_SECONDS, 5)
        check_promise(is_erased, f"{count_committed_stripes()} stripes remain after {DELETION_TIMEOUT_SECONDS} s")


run_reproduction(run_scenario)
