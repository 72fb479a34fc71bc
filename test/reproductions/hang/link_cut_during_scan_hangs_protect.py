"""P108, P159, G1: a `protect` fails over, or ends by its --timeout, if one link is cut while it scans.

The link between the owner's site and the leader of `durability` is cut after the protect has opened its stage.
With --control the link is cut before the protect starts.
"""
import os
import subprocess
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SPARSE_FILE_BYTES = 8 << 30  # Hashing it takes a few seconds.
OBSERVATION_SECONDS = 70


def run_scenario() -> None:
    with start_federation(site_count=8) as federation:

        def get_leaders() -> list[str]:
            return [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"]]

        time.sleep(12)  # The leaders are rebalanced after a start.
        site = next(name for name in federation.sites if name not in get_leaders()[:2])
        root = federation.write_files("survey", {"a": os.urandom(5000)})
        federation.run_command("publish", root, "--name", "survey", site=site)
        federation.run_command("protect", "survey:", site=site)
        federation.write_files("survey", {"a": os.urandom(5000), "sparse": b""})
        leaders = get_leaders()
        print(f"the owner is at {site}, and the leaders are {leaders}")
        if IS_CONTROL:
            federation.inject_fault("partition", site, "--from", leaders[1])
        os.truncate(root / "sparse", SPARSE_FILE_BYTES)
        start_time = time.monotonic()
        with federation.start_command("protect", "survey:", "--timeout", "20s", site=site) as protect:
            try:
                if not IS_CONTROL:
                    time.sleep(0.4)
                    federation.inject_fault("partition", site, "--from", leaders[1])
                has_ended = wait_until(lambda: protect.poll() is not None, OBSERVATION_SECONDS)
                federation.inject_fault("heal")
                _, stderr = protect.communicate(timeout=60)
            except subprocess.TimeoutExpired:
                stderr = b"it also outlasted the heal by 60 s"
            finally:
                protect.kill()
        outcome = f"exited with code {protect.returncode} after {time.monotonic() - start_time:.0f} s: {stderr[-300:]!r}"
        print(f"protect {outcome}")
        check_promise(
            has_ended and protect.returncode == 0,
            f"with one link cut for up to {OBSERVATION_SECONDS} s, `protect --timeout 20s` {outcome}",
        )


run_reproduction(run_scenario)
