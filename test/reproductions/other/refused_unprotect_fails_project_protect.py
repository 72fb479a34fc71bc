"""P33, P156: an `unprotect` that releases no file of a project does not fail its running `protect PROJECT:`.

No fault is needed. During the upload, `unprotect survey:` exits 3, because the only saved file is retained.
With --neighbour, it instead releases a file that is in the project's directory, but not in the project.
With --control there is no unprotect.
"""
import os
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

RELEASES_NEIGHBOUR = "--neighbour" in sys.argv


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"earlier": b"results", "raw/large": os.urandom(6_000_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("protect", "survey:earlier", "--retain-until", "2200-01-01", site="site01")
        if RELEASES_NEIGHBOUR:
            federation.write_files("survey", {"raw/scratch": b"scratch"})
            federation.run_command("protect", "survey:raw/scratch", site="site01")
        federation.inject_fault("set-link", "site01", 25)
        with federation.start_command("protect", "study:", "--retain-until", "2200-01-01", site="site01") as protect:
            time.sleep(1)
            if not IS_CONTROL:
                target = "survey:raw/scratch" if RELEASES_NEIGHBOUR else "survey:"
                release = federation.run_command("unprotect", target, site="site01", check=False)
                print(f"unprotect exited with code {release.returncode}: {release.stdout + release.stderr!r}")
            assert protect.poll() is None, "protect ended before unprotect"
            output = b"".join(protect.communicate(timeout=60))
        check_promise(protect.returncode == 0, f"protect exited with code {protect.returncode}: {output!r}")


run_reproduction(run_scenario)
