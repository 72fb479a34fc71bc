"""Expected: `protect PATH --region R` ends, and no node runs out of memory. With 26 links and two snapshots it does not end, and the
agent's memory grows until the script stops it at 1.5 GiB.

Kind: hang

Trigger: a restricted link's chain passes twice through `current`, a link with two saved versions, and then through 24 other links that each
have two saved versions, because they were rewritten from absolute to relative. With --control the chain passes through `current` once.

Cause: SavedTree.listChains in internal/server/agent/linktree/versions.go turns off `canPrune` when a link with several versions recurs,
and then keeps one chain for each of the 2^25 combinations. Fix to try: bound the search and fail by name, or keep only the set of targets.
"""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

LINK_COUNT, MAX_RESIDENT_BYTES, TIMEOUT_SECONDS = 24, 3 << 29, 120


def run_scenario() -> None:
    with start_federation(site_count=5, get_site_settings=lambda number: 'disk_count = 4\nregions = ["valley"' + (', "north"]' if number < 5 else "]")) as federation:
        def replace_link(path: str, target: object) -> None:
            (root / path).unlink(missing_ok=True)
            (root / path).symlink_to(str(target))

        root = federation.write_files("lab", {"v1/README": b"1", "v2/README": b"2", f"stages/stage{LINK_COUNT}": b"data", "patients/list.csv": b"names"})
        replace_link("patients/input", "../current/input")
        for version in ("v1", "v2"):
            replace_link(f"{version}/input", "../stages/stage0" if IS_CONTROL else "../current/source")
            replace_link(f"{version}/source", "../stages/stage0")
        for version, prefix in (("v1", f"{root}/stages/"), ("v2", "")):
            replace_link("current", version)
            for index in range(LINK_COUNT):
                replace_link(f"stages/stage{index}", f"{prefix}stage{index + 1}")
            federation.run_command("publish", root, "--name", "lab", site="site01")
            federation.run_command("protect", "lab:", site="site01")

        agent_id = next(process["pid"] for process in federation.sites["site01"]["processes"] if process["role"] == "agent")

        def get_resident_bytes() -> int:
            return int(Path(f"/proc/{agent_id}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")

        start_time = time.monotonic()
        with federation.start_command("protect", "lab:patients", "--region", "north", site="site01") as protect:
            try:
                wait_until(lambda: protect.poll() is not None or get_resident_bytes() > MAX_RESIDENT_BYTES, TIMEOUT_SECONDS, 0.2)
                exit_code, resident_bytes = protect.poll(), get_resident_bytes()
            finally:
                protect.kill()
        check_promise(
            exit_code is not None and resident_bytes <= MAX_RESIDENT_BYTES,
            f"after {time.monotonic() - start_time:.0f} s the narrowing's exit code is {exit_code}, and the agent has {resident_bytes >> 20} MiB",
        )
        if IS_CONTROL and exit_code:
            raise RuntimeError(f"the narrowing exited with code {exit_code}")


run_reproduction(run_scenario)
