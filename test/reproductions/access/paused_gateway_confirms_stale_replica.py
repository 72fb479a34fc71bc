"""B27, P73, P137: without --allow-unknown-restrictions, `core restore` refuses unless a replica was current at the failure.

site04 and site05 are cut off during a `project remove`. site01 and site02 then fail, and so does the core of site03.
Trigger: the gateway of site03 is paused during the removal, and resumes after its core's failure. With --control, it runs.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(5) as federation:
        federation.run_command("publish", federation.write_files("survey", {"patients": b"secret"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site05")
        federation.run_command("grant", "study", "researcher@site01", "--role", "manager", site="site05")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        time.sleep(5)
        if not IS_CONTROL:
            federation.inject_fault("pause", "site03-gateway")
        # This ends the long polls that the gateway had sent before its pause.
        federation.run_command("site", "set", "site01", "--pledge", "5GB", site="site01", role="admin")
        time.sleep(2)
        federation.inject_fault("partition", "site04,site05")
        time.sleep(10)
        federation.run_command("project", "remove", "study", "survey/patients", site="site01")
        for node in ("site01-core", "site02-core", "site03-core", "site01-gateway", "site02-gateway"):
            federation.inject_fault("kill", node)
        if not IS_CONTROL:
            federation.inject_fault("resume", "site03-gateway")

        backup_path = federation.work_directory / "survivor.backup"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site="site04", role="admin")
        for site in ("site04", "site05"):  # The simulator's heal would deliver held entries of the failed cores.
            federation.inject_fault("kill", f"{site}-core")
        federation.inject_fault("heal")
        time.sleep(3)
        for site in ("site04", "site05", "site03"):
            config_path = federation.get_site_directory(site) / "config/core.toml"
            federation.run_command("core", "reset", "--config", config_path)
            if site == "site04":
                result = federation.run_command("core", "restore", backup_path, "--config", config_path, "--without-site", "site01,site02", check=False)
                print(f"core restore exited with code {result.returncode}: {result.stdout!r} {result.stderr!r}")
                if b"was not restored" in result.stderr:
                    return
                result.check_returncode()
            federation.inject_fault("start", f"{site}-core")
        time.sleep(8)
        grant = federation.run_command("grant", "study", "researcher@site04", site="site05", check=False)
        read = federation.run_command("cat", "study:survey/patients", "--timeout", "30s", site="site04", check=False)
        print(f"grant: {grant.stderr!r}; cat: {read.stderr!r}")
        check_promise(not read.stdout, f"the restore gave no warning, grant exited {grant.returncode} unconfirmed, and cat of the removed file returns {read.stdout!r}")


run_reproduction(run_scenario)
