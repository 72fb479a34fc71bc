"""P73, B27: files that an owner took out of a project stay unreadable after a restore that consulted a current replica.

Trigger: `project update` drops a file, and its tag is deleted, after the backup. With --control, the backup follows both.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(5) as federation:
        def run_as_owner(*arguments: object) -> None:
            federation.run_command(*arguments, site="site01")

        def list_readable_versions() -> list[str]:
            selections: dict[str, list[str]] = {"the current version": [], "the deleted tag": ["--tag", "first"]}
            return [
                name for name, flags in selections.items()
                if federation.run_command("cat", "study:survey/secret", *flags, site="site02", check=False).stdout == secret]

        secret, backup_path = os.urandom(5000), federation.work_directory / "metadata.backup"
        root = federation.write_files("survey", {"public": b"public", "secret": secret})
        run_as_owner("publish", root, "--name", "survey")
        run_as_owner("protect", "survey:")
        run_as_owner("project", "create", "study")
        run_as_owner("project", "add", "study", "survey:")
        run_as_owner("project", "tag", "study", "first")
        run_as_owner("grant", "study", "researcher@site02")
        if not IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site01", role="admin")
        (root / "secret").unlink()
        run_as_owner("publish", root, "--name", "survey")
        run_as_owner("project", "update", "study")
        run_as_owner("project", "tag", "study", "first", "--delete")
        if IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site01", role="admin")
        if list_readable_versions():
            raise RuntimeError("the file is readable before the restore")

        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in sorted(federation.sites)}
        for site in config_paths:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        arguments = ["core", "restore", str(backup_path), "--config", str(config_paths["site01"])]
        restore = federation.run_command(*arguments, check=False)
        if b"--allow-data-loss" in restore.stderr:  # It accepts lost copies, and no revived access.
            restore = federation.run_command(*arguments, "--allow-data-loss", check=False)
        if restore.returncode:
            raise RuntimeError(f"core restore failed: {restore.stderr!r}")
        for site in config_paths:
            federation.inject_fault("start", f"{site}-core")
        run_as_owner("grant", "study", "researcher@site02")  # The runbook's step 5.
        federation.run_command("cat", "study:survey/public", site="site02")
        versions = list_readable_versions()
        check_promise(not versions, f"the member reads the file from {versions}; core restore printed {restore.stdout!r}")


run_reproduction(run_scenario)
