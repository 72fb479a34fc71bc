"""Expected: a restore ends every credential that was authorized after its state. Here a profile from between a backup of version 3 and the upgrade is
refused, but the console session that it has opened still reads its user's data.

Kind: access

Trigger: an existing user gets another profile before version 4 is active, and opens the console with it. The backup is restored within 12 hours.
With --control the login follows the activation, and the session is refused.

Cause: Trust.VerifyLoginNotLost (internal/network/identity/history.go) needs a certificate, and a session keeps only its principal.
Fix to try: refuse the sessions that began before the restore while Trust.HasLostLogins holds.
"""
import os
import shutil

from _access import ConsoleSession
from _procedures import confirm_sites, require, reset_core, run_restore, run_until_success, upgrade_sites
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE = "site02"
CONTENT = b"Jane Doe,positive\n"


def run_scenario() -> None:
    with start_federation(site_count=5, binary=os.environ["FEDSTORE_V3_BINARY"]) as federation:
        federation.run_command("publish", federation.write_files("survey", {"patients.csv": CONTENT}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        backup_path = federation.work_directory / "before-upgrade.backup"
        federation.run_command("core", "backup", backup_path, site="site01", role="admin")

        def create_profile() -> None:
            token_path = federation.work_directory / "token"
            token_path.write_bytes(run_until_success(federation, "user", "add", "researcher", "--existing", site=OWNER_SITE, role="admin"))
            run_until_success(federation, "login", "--token-file", token_path, "--replace", site=OWNER_SITE)

        if not IS_CONTROL:
            create_profile()
        upgrade_sites(federation, os.environ["FEDSTORE_BINARY"])
        if IS_CONTROL:
            create_profile()
        session = ConsoleSession(federation, OWNER_SITE)

        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
            for directory in reset_core(federation, site):
                shutil.rmtree(directory)
        result = run_restore(federation, "site01", backup_path, "--source-only", "--allow-data-loss")
        require(result.returncode == 0, f"the restore failed: {result.stderr!r}")
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-core")
        confirm_sites(federation)
        create_profile()
        run_until_success(federation, "restore", "confirm", site=OWNER_SITE)
        run_until_success(federation, "cat", "survey:patients.csv", site=OWNER_SITE)

        status, body = session.send_request("/_console/download/survey?path=patients.csv")
        require(status < 500, f"the read failed for another reason: {body!r}")
        check_promise(body != CONTENT.decode(), f"the session of the profile that followed the backup read {body!r}")


run_reproduction(run_scenario)
