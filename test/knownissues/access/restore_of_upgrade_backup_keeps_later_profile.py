"""Expected: a restore ends every profile that was authorized after its state. Here such a profile keeps working after the confirmations, and reads
its user's data. `restore status` does not show it, and the restored log has no record of its login. The manual states no such limit.

Kind: access

Trigger: the backup is the one that docs/operations/upgrade.md prescribes. An existing user gets another profile (`user add --existing`, as a
thief of an administrator's profile would) before version 4 is active, which may be weeks later. The backup is then restored with this release.
With --control the login follows the activation, and the profile is refused.

Cause: transaction.setGeneration (internal/state/access/membership/user.go) makes a login's log index its generation only from version 4 on.
Before that the generation is the index of the user's last change, which VerifyHistory (internal/base/principal/history.go) finds within the
restored range. Fix to try: if the restored state precedes version 4, end all users' profiles, or at least have `restore status` say so.
"""
import os
import shutil

from _procedures import confirm_sites, require, reset_core, run_restore, run_until_success, upgrade_sites
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE = "site02"
CONTENT = b"Jane Doe,positive\n"


def run_scenario() -> None:
    with start_federation(site_count=5, binary=os.environ["FEDSTORE_V3_BINARY"]) as federation:
        federation.run_command("publish", federation.write_files("survey", {"patients.csv": CONTENT}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        backup_path, later_profile = federation.work_directory / "before-upgrade.backup", federation.work_directory / "later-profile"
        federation.run_command("core", "backup", backup_path, site="site01", role="admin")

        def create_profile() -> None:
            token_path = federation.work_directory / "token"
            token_path.write_bytes(run_until_success(federation, "user", "add", "researcher", "--existing", site=OWNER_SITE, role="admin"))
            run_until_success(federation, "--profile", later_profile, "login", "--token-file", token_path)

        if not IS_CONTROL:
            create_profile()
        upgrade_sites(federation, os.environ["FEDSTORE_BINARY"])
        if IS_CONTROL:
            create_profile()

        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
            for directory in reset_core(federation, site):
                shutil.rmtree(directory)
        result = run_restore(federation, "site01", backup_path, "--source-only", "--allow-data-loss")
        require(result.returncode == 0, f"the restore failed: {result.stderr!r}")
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-core")
        confirm_sites(federation)
        run_until_success(federation, "restore", "confirm", site=OWNER_SITE)
        run_until_success(federation, "cat", "survey:patients.csv", site=OWNER_SITE)

        result = federation.run_command("--profile", later_profile, "cat", "survey:patients.csv", "--timeout", "20s", check=False)
        require(result.returncode in (0, 3), f"the read failed for another reason: {result.stderr!r}")
        check_promise(result.stdout != CONTENT, f"the profile that followed the backup read {result.stdout!r}")


run_reproduction(run_scenario)
