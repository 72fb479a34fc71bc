"""Expected: a repeated fetch transfers only missing blocks.

Trigger: the reader's grant expires 6 s into the fetch of a 300 MiB file at 100 Mbit/s, and the owner renews it.
With --control the grant does not expire, and SIGTERM ends the fetch after 6 s.
Expected: the next fetch reuses the verified blocks.
Got: the first fetch exits 3 and deletes its partial file without a message. The next transfers all 300 MiB.
Probable cause: failFile in fetch/job.go keeps a partial file only for the error codes Unavailable and Other, or
after an update of the project. The researcher's guide does not state that exception.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

FILE_SIZE, GRANT_SECONDS = 300 << 20, 6


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"model.bin": os.urandom(FILE_SIZE)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.inject_fault("set-link", "site02", 100)
        federation.run_command("grant", "study", "researcher@site02", "--expires", "never" if IS_CONTROL else f"{GRANT_SECONDS}s", site="site01")
        output_directory = federation.create_output_directory()
        with federation.start_command("fetch", "study:", output_directory, site="site02") as fetch:
            if IS_CONTROL:
                time.sleep(GRANT_SECONDS)
                fetch.terminate()
            stdout, stderr = fetch.communicate(timeout=120)
        if fetch.returncode == 0 or b" MiB from the origin" not in stdout:
            raise RuntimeError(f"the fetch was not interrupted in mid-file; exit code {fetch.returncode}: {stdout!r}")
        federation.run_command("grant", "study", "researcher@site02", "--expires", "never", site="site01")
        federation.inject_fault("set-link", "site02", 1000)
        origin_bytes = federation.run_json("fetch", "study:", output_directory, site="site02")["origin_bytes"]
        check_promise(origin_bytes < FILE_SIZE, f"origin_bytes is {origin_bytes}, the whole file, after {stdout + stderr!r}")


run_reproduction(run_scenario)
