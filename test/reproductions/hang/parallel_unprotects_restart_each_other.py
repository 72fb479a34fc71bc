"""P33: without a fault, `unprotect` of one file exits 0.

Trigger: 100 commands release the same path at once, as from a job array. With --control, each has its own path.
"""
import collections
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER, COMMAND_COUNT = "site02", 100


def run_scenario() -> None:
    with start_federation(5, "round_trip_ms = 80") as federation:
        root = federation.write_files("survey", {f"file{index}": os.urandom(20) for index in range(COMMAND_COUNT)})
        federation.run_command("publish", root, "--name", "survey", site=OWNER)
        federation.run_command("protect", "survey:", site=OWNER)
        start_time = time.monotonic()
        processes = [federation.start_command("unprotect", f"survey:file{index * IS_CONTROL}", site=OWNER) for index in range(COMMAND_COUNT)]
        results = collections.Counter((process.communicate()[1], process.returncode) for process in processes)
        print(f"{time.monotonic() - start_time:.1f} s")
        check_promise(all(exit_code == 0 for _, exit_code in results), f"results: {results}")


run_reproduction(run_scenario)
