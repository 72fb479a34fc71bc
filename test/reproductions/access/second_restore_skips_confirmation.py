"""P138, runbook step 4: a restore that cannot know later removals is refused, or makes `grant` ask for a confirmation.

Every replica is lost after `project remove`. Trigger: an older backup, which lacks the project, is restored first, and
the newer one when it is found (runbook step 9). With --control, only the newer one is restored.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(5) as federation:
        root = federation.write_files("data", {"public": b"public", "secret": b"secret"})
        federation.run_command("publish", root, "--name", "data", site="site01")
        older_path = export_backup(federation, "older")
        for arguments in (("project", "create", "study"), ("project", "add", "study", "data:")):
            federation.run_command(*arguments, site="site01")
        newer_path = export_backup(federation, "newer")
        federation.run_command("project", "remove", "study", "data/secret", site="site01")

        restore_backup(federation, newer_path if IS_CONTROL else older_path, deletes_replicas=True)
        if not IS_CONTROL:
            config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
            for site in federation.sites:
                federation.inject_fault("kill", f"{site}-core")
            for config_path in config_paths.values():
                federation.run_command("core", "reset", "--config", config_path)
            result = federation.run_command("core", "restore", newer_path, "--config", config_paths["site05"], check=False)
            print(f"core restore without flags: exit code {result.returncode}: {(result.stdout + result.stderr).decode()}")
            if b"--allow-data-loss" in result.stderr:
                return
            if result.returncode:
                print(federation.run_command(
                    "core", "restore", newer_path, "--config", config_paths["site05"], "--allow-data-loss").stdout.decode())
            for site in federation.sites:
                federation.inject_fault("start", f"{site}-core")
        if not wait_until(lambda: federation.run_command("cat", "study:data/public", site="site01", check=False).returncode == 0, 60):
            raise RuntimeError("the owner cannot read the project 60 s after core restore")
        result = federation.run_command("grant", "study", "researcher@site03", site="site01", check=False)
        content = federation.run_command("cat", "study:data/secret", site="site03", check=False).stdout
        check_promise(content != b"secret", f"a plain grant exited {result.returncode}, and the member read the removed file")


run_reproduction(run_scenario)
