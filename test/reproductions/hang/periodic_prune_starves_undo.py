"""P32, P159: `unprotect --undo` finishes, or ends by its --timeout, while `snapshot prune` runs periodically.

The prunes select no snapshot. With --control they have --dry-run.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site02"
FILE_COUNT = 40_000
PRUNE_INTERVAL_SECONDS = 0.5
OBSERVATION_SECONDS = 45


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 40") as federation:
        files = {f"old/{index // 100}/{index}": b"%d" % index for index in range(FILE_COUNT)}
        federation.run_command("publish", federation.write_files("survey", files), "--name", "survey", site=SITE)
        federation.run_command("protect", "survey:", site=SITE)
        federation.run_command("unprotect", "survey:old", site=SITE)
        start_time = time.monotonic()
        with federation.start_command("unprotect", "--undo", "survey:old", "--timeout", "10s", site=SITE) as undo:
            try:
                while undo.poll() is None and time.monotonic() - start_time < OBSERVATION_SECONDS:
                    federation.run_command("snapshot", "prune", "survey", "--keep-last", 100, *(["--dry-run"] if IS_CONTROL else []), site=SITE)
                    time.sleep(PRUNE_INTERVAL_SECONDS)
                exit_code = undo.poll()
            finally:
                undo.kill()
        last_file = federation.run_json("stat", f"survey:{max(files)}", site=SITE)
        outcome = f"after {time.monotonic() - start_time:.0f} s the undo's exit code is {exit_code}"
        print(outcome)
        check_promise(exit_code == 0, f"{outcome}, and the last file has delete_after {last_file.get('delete_after')}")


run_reproduction(run_scenario)
