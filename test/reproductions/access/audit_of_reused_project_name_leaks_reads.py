"""P82, P84, P86: `audit` shows a user nothing of a collection or project in which that user never had a role.

Trigger: a restore loses a project, and an unrelated user creates one of the same name. With --control, of another name.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(5) as federation:
        backup_path = federation.work_directory / "metadata.backup"
        federation.run_command("publish", federation.write_files("data", {"patients/smith.csv": b"a"}), "--name", "data", site="site01")
        federation.run_command("core", "backup", backup_path, site="site02", role="admin")
        for arguments in (("project", "create", "study"), ("project", "add", "study", "data:"), ("grant", "study", "researcher@site02")):
            federation.run_command(*arguments, site="site01")
        federation.run_command("fetch", "study:", federation.create_output_directory(), site="site02")

        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        federation.run_command("core", "restore", backup_path, "--config", config_paths["site02"])
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-core")
        name = "other" if IS_CONTROL else "study"
        federation.run_command("project", "create", name, site="site03", check=False)  # A refusal keeps the promise.
        if not wait_until(lambda: federation.run_command("audit", name, site="site03", check=False).returncode != 4, 60):
            raise RuntimeError("audit is unavailable 60 s after core restore")
        output = federation.run_command("audit", name, site="site03", check=False).stdout
        check_promise(b"smith.csv" not in output, f"audit gave an outsider {output!r}")


run_reproduction(run_scenario)
