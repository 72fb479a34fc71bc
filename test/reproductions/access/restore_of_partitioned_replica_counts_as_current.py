"""B27, P89, P73: without --allow-unknown-restrictions, `core restore` refuses unless a replica was current at the failure.

Trigger: the two sites that survive were cut off before a revocation and a withdrawal. With --control, after them.
The other three sites lose their cores and gateways; their stores and agents keep running, and the links heal after the restore.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SURVIVORS, OTHERS = ("site04", "site05"), ("site01", "site02", "site03")


def run_scenario() -> None:
    with start_federation(5) as federation:
        federation.run_command("publish", federation.write_files("survey", {"patients": b"secret"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("project", "create", "study", site="site05")
        federation.run_command("grant", "study", "researcher@site01", "--role", "manager", site="site05")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        time.sleep(2)
        if not IS_CONTROL:
            federation.inject_fault("partition", ",".join(SURVIVORS))
        time.sleep(15)
        federation.run_command("project", "remove", "study", "survey/patients", site="site01")
        time.sleep(2)
        for site in OTHERS:
            for role in ("core", "gateway"):
                federation.inject_fault("kill", f"{site}-{role}")

        backup_path = federation.work_directory / "survivor.backup"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site="site04", role="admin")
        for site in SURVIVORS:
            config_path = federation.get_site_directory(site) / "config/core.toml"
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", config_path)
            if site == "site04":
                result = federation.run_command("core", "restore", backup_path, "--config", config_path, "--without-site", ",".join(OTHERS), check=False)
                if b"--allow-data-loss" in result.stderr:
                    return
                result.check_returncode()
            federation.inject_fault("start", f"{site}-core")
        federation.inject_fault("heal")
        time.sleep(8)
        grant = federation.run_command("grant", "study", "researcher@site04", site="site05", check=False)
        read = federation.run_command("cat", "study:survey/patients", "--timeout", "30s", site="site04", check=False)
        check_promise(not read.stdout, f"the restore gave no warning, grant exited {grant.returncode} unconfirmed, and cat of the removed file returns {read.stdout!r}")


run_reproduction(run_scenario)
