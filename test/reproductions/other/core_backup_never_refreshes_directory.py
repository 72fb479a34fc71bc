"""P136, P159: a profile that only takes backups still does after the runbook's change of its core's address.

With --control, that profile runs `status` first.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(3) as federation:
        profile, host = federation.work_directory / "backup-job", federation.sites["site02"]["host"]
        shutil.copytree(federation.sites["site02"]["admin_profile"], profile)
        config_path = federation.get_site_directory("site02") / "config" / "core.toml"
        federation.inject_fault("kill", "site02-core")
        config_path.write_text(config_path.read_text().replace(f"{host}:7400", f"{host}:7500"))
        federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", "site02-core", check=False)
        federation.run_command("site", "set", "site02", "--core-address", f"{host}:7500", site="site02", role="admin")
        if IS_CONTROL:
            federation.run_command("--profile", profile, "status")
        results = [
            federation.run_command(
                "--profile", profile, "core", "backup", federation.work_directory / f"backup{number}", "--timeout", "10s", check=False)
            for number in range(2)]
        check_promise(not any(result.returncode for result in results), f"two backups printed {[result.stderr for result in results]}")


run_reproduction(run_scenario)
