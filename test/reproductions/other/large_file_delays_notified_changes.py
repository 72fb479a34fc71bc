"""P61, P67: without a command, the index follows a notified change or a failed read in 2 to 3 s.

A file of 16 GiB (sparse) appears in a collection. Four seconds later a small file is edited, and read every second.
The control creates no large file.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_DELAY_SECONDS = 15


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        root = federation.write_files("survey", {"notes": b"old", "raw/image": b"header"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        if not IS_CONTROL:
            os.truncate(root / "raw/image", 16 << 30)
        time.sleep(4)
        federation.write_files("survey", {"notes": b"edited"})
        start_time, exit_codes = time.monotonic(), set()

        def is_indexed() -> bool:
            result = federation.run_command("cat", "survey:notes", site="site01", check=False)
            exit_codes.add(result.returncode)
            return result.stdout == b"edited"

        wait_until(is_indexed, MAX_DELAY_SECONDS + 2, 1)
        delay_seconds = time.monotonic() - start_time
        check_promise(
            delay_seconds < MAX_DELAY_SECONDS,
            f"the edited file was unreadable for {delay_seconds:.0f} s (exit codes {sorted(exit_codes)})",
        )


run_reproduction(run_scenario)
