"""P86: `audit` exits 0 only with all authorized reads.

Trigger: the read was authorized at a site that joined after the restored backup, and is not admitted again yet.
With --control, the backup follows the admission, and still precedes the grant and the read.
"""
from harness import IS_CONTROL, CommandResult, check_promise, run_reproduction, start_federation, wait_until

LATER_SITE = "site06"


def run_scenario() -> None:
    with start_federation(5) as federation:
        def run_audit() -> CommandResult:
            return federation.run_command("audit", "data", site="site01", check=False)

        backup_path = federation.work_directory / "metadata.backup"
        federation.run_command("publish", federation.write_files("data", {"secret": b"secret"}), "--name", "data", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "data:", site="site01")
        if not IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site02", role="admin")
        federation.run_command("sim", "add-site", "--dir", federation.sim_directory, LATER_SITE)
        federation.sites = federation.get_sites()
        if IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site02", role="admin")
        federation.run_command("grant", "study", f"researcher@{LATER_SITE}", site="site01")
        federation.run_command("cat", "study:data/secret", site=LATER_SITE)
        if b"read-origin" not in run_audit().stdout:
            raise RuntimeError("audit lacks the read before the restore")
        expected_lines = [line for line in run_audit().stdout.splitlines() if line.split()[1].endswith(LATER_SITE.encode())]

        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        federation.run_command("core", "restore", backup_path, "--config", config_paths["site02"])
        for site in sorted(federation.sites):
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-core", "--timeout", "5s", check=False)
        wait_until(lambda: run_audit().returncode == 0, 30)
        result = run_audit()
        missing_lines = [line for line in expected_lines if line not in result.stdout]
        check_promise(result.returncode != 0 or not missing_lines, f"audit exited 0 without {missing_lines} of {len(expected_lines)} read records")


run_reproduction(run_scenario)
