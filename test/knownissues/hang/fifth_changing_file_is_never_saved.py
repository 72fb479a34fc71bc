"""Expected: a file of up to 64 MiB that keeps changing is saved as it was between two writers.

Kind: other

Trigger: six files of 60 MiB each have a writer that opens, changes and closes them every 20 ms. Each `protect` saves four, records
the others as missing, and exits 5. With --control, there are three files.

Cause: Captures in internal/server/agent/scan/capture.go keeps at most maxCapturedBytes, 256 MiB, for a whole stage, and each stage
captures the saved files again. Spool further captures to a state directory, or release each after its upload.
"""
import multiprocessing
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

FILE_COUNT = 3 if IS_CONTROL else 6


def rewrite_header(path: Path) -> None:
    for version in range(15_000):
        with open(path, "r+b") as file:
            file.write(version.to_bytes(8, "big"))
        time.sleep(0.02)


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {f"state{number}": bytes([number + 1]) * (60 << 20) for number in range(FILE_COUNT)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        writers = [multiprocessing.Process(target=rewrite_header, args=(path,), daemon=True) for path in root.iterdir()]
        for writer in writers:
            writer.start()
        try:
            results = [federation.run_command("protect", "survey:", site="site01", check=False) for _ in range(3)]
        finally:
            for writer in writers:
                writer.kill()
        check_promise(any(result.returncode == 0 for result in results), f"three protects failed: {[(r.returncode, r.stderr[:200]) for r in results]}")


run_reproduction(run_scenario)
