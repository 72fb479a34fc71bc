"""B5, P82, P95: a site learns no content that was not granted to it.

Trigger: a file has few possible contents, so another site's administrator finds one of their hashes in a backup of the
metadata. With --control, the file also has 16 random bytes.
"""
import os
import subprocess

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(site_count=2) as federation:
        guesses = {str(age): f"participant 17, age {age}\n".encode() for age in range(100)}
        content = guesses["42"] + (os.urandom(16) if IS_CONTROL else b"")
        federation.run_command("publish", federation.write_files("survey", {"a": content}), "--name", "survey", site="site01")
        backup = export_backup(federation, "metadata").read_bytes()
        hashes = subprocess.check_output(["b3sum", "--no-names", *guesses], cwd=federation.write_files("guesses", guesses), text=True)
        confirmed = [guess for guess, digest in zip(guesses.values(), hashes.split()) if bytes.fromhex(digest) in backup]
        check_promise(content not in confirmed, f"the backup of site02 confirms the contents {confirmed} of {len(guesses)} guesses")


run_reproduction(run_scenario)
