"""P86: `audit COLLECTION:PATH` exits 0 only with all authorized reads of that path.

Trigger: the file was fetched through a project that was created after the restored backup.
With --control, the backup follows the project's creation.
"""
import json

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

READER = "researcher@site03"


def run_scenario() -> None:
    with start_federation(5) as federation:
        def list_actions(target: str) -> tuple[int, list[str]]:
            """Return the exit code of audit, and the actions by or for READER."""
            result = federation.run_command("audit", target, "--json", site="site01", check=False)
            return result.returncode, [json.loads(line)["action"] for line in result.stdout.splitlines() if READER.encode() in line]

        backup_path = federation.work_directory / "metadata.backup"
        federation.run_command("publish", federation.write_files("data", {"a": b"a", "secret": b"secret"}), "--name", "data", site="site01")
        if not IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site02", role="admin")
        for arguments in (("project", "create", "study"), ("project", "add", "study", "data:"), ("grant", "study", READER)):
            federation.run_command(*arguments, site="site01")
        if IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site02", role="admin")
        federation.run_command("fetch", "study:", federation.create_output_directory(), site="site03")
        if "fetch" not in list_actions("data:secret")[1]:
            raise RuntimeError("audit lacks the fetch before the restore")

        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        federation.run_command("core", "restore", backup_path, "--config", config_paths["site02"])
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-core")
        if not wait_until(lambda: list_actions("data")[0] != 4, 60):
            raise RuntimeError("audit is unavailable 60 s after core restore")
        exit_code, actions = list_actions("data:secret")
        check_promise(exit_code != 0 or "fetch" in actions,
                      f"audit data:secret exited 0 with {actions} for {READER}, who fetched it; audit data gives {list_actions('data')}")


run_reproduction(run_scenario)
