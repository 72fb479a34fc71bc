"""P68, P61, P151: a lost stat cache costs only a hashing pass, an upgrade stops nothing, and the index follows changes.

The owner deletes the directory whose files sort first, while the agent is stopped. All other files stay in place.
The agent then starts without its stat cache or, with --upgrade, with the cache of cbb6760 (FEDSTORE_V2_BINARY).
Trigger: the directory had 4,096 files. With --control it had 4,095.
"""
import os
import shutil
import sys
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

IS_UPGRADE = "--upgrade" in sys.argv
DELETED_FILE_COUNT = 4095 if IS_CONTROL else 4096


def run_scenario() -> None:
    with start_federation(5, binary=os.environ["FEDSTORE_V2_BINARY"] if IS_UPGRADE else None) as federation:
        files = {f"2025/{index}": b"" for index in range(DELETED_FILE_COUNT)} | {f"2026/{index}": b"kept" for index in range(100)}
        root = federation.write_files("survey", files)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.inject_fault("kill", "site01-agent")
        shutil.rmtree(root / "2025")
        if not IS_UPGRADE:
            for cache_directory in list(federation.get_site_directory("site01").rglob("cache-v1-*")):
                shutil.rmtree(cache_directory)
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.inject_fault("start", "site01-agent")
        (root / "2026/new").write_bytes(b"new")
        is_indexed = wait_until(
            lambda: federation.run_command("stat", "survey:2026/new", site="site01", check=False).returncode == 0, 15
        )
        result = federation.run_command("protect", "survey:2026", site="site01", check=False)
        check_promise(
            is_indexed and result.returncode == 0,
            f"2026/new was indexed within 15 s: {is_indexed}; protect exited with code {result.returncode}: {result.stderr!r}",
        )


run_reproduction(run_scenario)
