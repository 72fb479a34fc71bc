"""B20, G1: a kill during a core's start costs only time, so the promised failure afterwards loses nothing.

Trigger: the core gets SIGKILL while the second metadata disk's MIRROR label is absent, as it is briefly in every start.
With --control, the kill follows 1 s later. Its first metadata disk and two other sites are then lost.
"""
import os
import subprocess
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE, OWNER = "site03", "site01"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        directory, content = federation.get_site_directory(SITE), os.urandom(1 << 20)
        root = federation.write_files("survey", {"file": content})
        federation.run_command("publish", root, "--name", "survey", site=OWNER)
        federation.run_command("protect", "survey:", site=OWNER)
        federation.inject_fault("kill", f"{SITE}-core")
        label = directory / "metadata2/core/raft/MIRROR"
        with subprocess.Popen([federation.binary, "serve", "core", "--config", directory / "config/core.toml"], stderr=subprocess.DEVNULL) as core:
            wait_until(lambda: not label.exists(), timeout_seconds=5, interval_seconds=0.0005)
            if IS_CONTROL:
                start = time.monotonic()
                wait_until(label.exists, timeout_seconds=5, interval_seconds=0.0005)
                print(f"the label was absent for {1000 * (time.monotonic() - start):.0f} ms")
                time.sleep(1)
            core.kill()

        federation.inject_fault("wipe-disk", SITE, "metadata1")
        for site in ("site04", "site05"):
            federation.inject_fault("destroy", site)
        federation.inject_fault("start", f"{SITE}-core")
        time.sleep(3)
        federation.run_command("core", "recover", site=SITE, role="admin")
        result = federation.run_command("cat", "survey:file", "--source", "durable", "--timeout", "40s", site=OWNER, check=False)
        check_promise(result.stdout == content, f"after core recover, cat exited with code {result.returncode}: {result.stderr!r}")


run_reproduction(run_scenario)
