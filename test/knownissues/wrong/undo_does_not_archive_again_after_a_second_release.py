"""Expected (P251): `unprotect --undo` archives a released version again within the retention period.

Kind: wrong (`unprotect --undo` does not restore the hold of the version, so `ls --versions` lists it as not archived).

Trigger: `unprotect --archived`, `protect`, and a second `unprotect --archived` precede the undo. --control omits the second release.

Cause: `endArchive` (internal/state/durability/contentstate/archive.go:203) deliberately clears ReleasedArchiveRecord at the second release,
so the undo restores the state before that release.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def run_as_owner(*arguments: object) -> None:
            result = federation.run_command(*arguments, site=OWNER_SITE, check="--undo" not in arguments)
            print(arguments, "exit code", result.returncode, result.stdout.decode().strip(), result.stderr.decode().strip())

        federation.run_command("publish", federation.write_files("survey", {"raw/data": os.urandom(5000)}), "--name", "survey", site=OWNER_SITE)
        run_as_owner("archive", "survey:raw")
        run_as_owner("unprotect", "survey:raw", "--archived")
        run_as_owner("protect", "survey:")
        if not IS_CONTROL:
            run_as_owner("unprotect", "survey:", "--archived")
        run_as_owner("unprotect", "--undo", "survey:")
        rows = [row for row in federation.list_rows("ls", "-r", "--versions", "survey:", site=OWNER_SITE) if row["path"] == "raw/data"]
        check_promise(rows[0].get("archived"), f"raw/data is listed as {rows}")


run_reproduction(run_scenario)
