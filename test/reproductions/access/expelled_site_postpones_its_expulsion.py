"""P117: about 15 s after the last `site expel`, the site's certificates are refused.

Trigger: the expelled site's administrator keeps running `site set`. With --control, it runs `user list` instead.
"""
import threading

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

EXPELLED_SITE = "site07"
THREAD_COUNT = 4


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 40") as federation:
        root = federation.write_files("data", {"a": b"secret"})
        for arguments in (("publish", root, "--name", "data"), ("project", "create", "study"), ("project", "add", "study", "data:"),
                          ("grant", "study", f"researcher@{EXPELLED_SITE}")):
            federation.run_command(*arguments, site="site01")
        stop_event, exit_codes = threading.Event(), []

        def repeat_command() -> None:
            arguments = ("user", "list") if IS_CONTROL else ("site", "set", EXPELLED_SITE, "--pledge", "100GiB")
            while not stop_event.is_set():
                exit_codes.append(federation.run_command(*arguments, "--timeout", "5s", site=EXPELLED_SITE, role="admin", check=False).returncode)

        def is_refused() -> bool:
            return federation.run_command("cat", "study:data/a", "--timeout", "10s", site=EXPELLED_SITE, check=False).stdout != b"secret"

        threads = [threading.Thread(target=repeat_command) for _ in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        try:
            for site in ("site01", "site02", "site03"):
                federation.run_command("site", "expel", EXPELLED_SITE, site=site, role="admin")
            was_refused = wait_until(is_refused, 60, 2)
            status = federation.run_json("status", site="site01", role="admin")
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        check_promise(
            was_refused,
            f"60 s after the last site expel returned, a user of {EXPELLED_SITE} still reads, after {exit_codes.count(0)} commands; "
            f"voters are {status['voters']}, and warnings are {[warning['message'] for warning in status['warnings']]}")


run_reproduction(run_scenario)
