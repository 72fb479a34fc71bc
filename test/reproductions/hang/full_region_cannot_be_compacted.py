"""P34, P37: released data is deleted and its pledged bytes are returned, also in a region that refuses new data.

An owner protects directories until the first refusal, and then releases half of each. With --control, the owner protects only two directories.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

RETENTION_SECONDS = 5
COMPACTION_TIMEOUT_SECONDS = 45
FILE_SIZE = 18_000_000


def run_scenario() -> None:
    settings = f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"'
    with start_federation(settings=settings, get_site_settings=lambda number: 'disk_count = 4\npledge = "192MiB"') as federation:
        def get_used_bytes() -> int:
            return sum(site["used_bytes"] for site in federation.run_json("status", site="site01", role="admin")["sites"])

        def try_protect(path: str, files: dict[str, bytes]) -> bool:
            federation.write_files("survey", files)
            result = federation.run_command("protect", f"survey:{path}", site="site01", check=False)
            assert result.returncode in (0, 6), result.stderr
            return result.returncode == 0

        federation.run_command("publish", federation.write_files("survey", {"empty": b""}), "--name", "survey", site="site01")
        directories: list[str] = []
        for index in range(2 if IS_CONTROL else 100):
            if not try_protect(f"run{index}", {f"run{index}/{name}": os.urandom(FILE_SIZE) for name in ("raw", "result")}):
                break
            directories.append(f"run{index}")
        for index in range(0 if IS_CONTROL else 100):
            if not try_protect(f"note{index}", {f"note{index}": os.urandom(FILE_SIZE)}):
                break

        initial_bytes = get_used_bytes()
        for directory in directories:
            federation.run_command("unprotect", f"survey:{directory}/raw", site="site01")
        time.sleep(RETENTION_SECONDS)
        wait_until(lambda: get_used_bytes() < 0.7 * initial_bytes, COMPACTION_TIMEOUT_SECONDS, 2)
        result = federation.run_command("compact", "survey", site="site01", check=False)
        used_bytes = get_used_bytes()
        check_promise(
            used_bytes < 0.7 * initial_bytes,
            f"after the release of half of {len(directories)} stripes, used_bytes went from {initial_bytes} to {used_bytes} of "
            f"{7 * 192 << 20} pledged; compact exited with code {result.returncode}: {result.stderr[-300:]!r}",
        )


run_reproduction(run_scenario)
