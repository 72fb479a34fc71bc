"""P30, P156: an `unprotect` of a file outside a project does not fail its running `protect PROJECT:`.

No fault is needed. The directory `tmp` was empty when it was pinned. During the upload, `unprotect` releases `tmp/scratch`,
which is not in the project. With --control the project also has a file in `tmp`.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"raw/large": os.urandom(12_000_000)} | ({"tmp/notes": b"notes"} if IS_CONTROL else {}))
        (root / "tmp").mkdir(exist_ok=True)
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.write_files("survey", {"tmp/scratch": b"scratch"})
        federation.run_command("protect", "survey:tmp/scratch", site="site01")
        federation.inject_fault("set-link", "site01", 25)
        with federation.start_command("protect", "study:", "--retain-until", "2200-01-01", site="site01") as protect:
            time.sleep(2)
            federation.run_command("unprotect", "survey:tmp/scratch", site="site01")
            if protect.poll() is not None:
                raise RuntimeError("protect ended before unprotect")
            output = b"".join(protect.communicate(timeout=120))
        check_promise(protect.returncode == 0, f"protect exited with code {protect.returncode}: {output!r}")


run_reproduction(run_scenario)
