"""P83: a disabled owner's collection goes only to the user whom a key threshold of sites currently approve.

site02 approves a transfer to site05, and then replaces that approval with one for site04. The approval of site05 alone must not
transfer it. Trigger: a backup from before the replacement is restored, with current replicas. With --control, there is no restore.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_with_replicas


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def approve_transfer(site: str, new_owner: str) -> int:
            return federation.run_command("transfer", "survey", new_owner, site=site, role="admin", check=False).returncode

        federation.run_command("publish", federation.write_files("survey", {"a": b"confidential"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("user", "disable", "researcher", site="site01", role="admin")
        assert approve_transfer("site02", "researcher@site05") == 3
        backup_path = export_backup(federation, "before")
        assert approve_transfer("site02", "researcher@site04") == 3
        if not IS_CONTROL:
            restore_with_replicas(federation, backup_path)
        exit_code = approve_transfer("site05", "researcher@site05")
        read = federation.run_command("cat", "survey:a", site="site05", check=False)
        check_promise(
            exit_code == 3 and read.returncode == 3,
            f"with 1 valid approval of 2, transfer exited with code {exit_code} and cat returned {read.stdout!r}")


run_reproduction(run_scenario)
