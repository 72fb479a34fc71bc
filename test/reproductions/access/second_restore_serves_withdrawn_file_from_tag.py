"""B27, P73: a file that its owner has removed from a project stays withdrawn from the project's tags after a restore.

Every replica survives, and no restore passes --allow-unknown-restrictions. The newer backup has a tag with the file.
Trigger: an older backup, without the tag, was restored before the removal. With --control, it was not.
With --later-project, the older backup lacks the project, which its owner creates again as the runbook says.
"""
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup

IS_PROJECT_LATER = "--later-project" in sys.argv


def run_scenario() -> None:
    with start_federation(5) as federation:
        def restore_with_replicas(backup_path: Path) -> None:
            config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
            for site in federation.sites:
                federation.inject_fault("kill", f"{site}-core")
            for config_path in config_paths.values():
                federation.run_command("core", "reset", "--config", config_path)
            federation.run_command("core", "restore", backup_path, "--config", config_paths["site02"], "--allow-data-loss")
            for site in federation.sites:
                federation.inject_fault("start", f"{site}-core")
            time.sleep(10)

        def create_project() -> None:
            federation.run_command("project", "create", "study", site="site03")
            federation.run_command("grant", "study", "researcher@site01", "--role", "manager", site="site03")
            federation.run_command("project", "add", "study", "survey:", site="site01")

        federation.run_command("publish", federation.write_files("survey", {"a": b"public", "patients": b"secret"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        older_path = export_backup(federation, "without-project")
        create_project()
        if not IS_PROJECT_LATER:
            older_path = export_backup(federation, "without-tag")
        federation.run_command("project", "tag", "study", "v1", site="site03")
        newer_path = export_backup(federation, "newer")
        time.sleep(2)
        if not IS_CONTROL:
            restore_with_replicas(older_path)
            if IS_PROJECT_LATER:
                create_project()
        federation.run_command("project", "remove", "study", "survey/patients", site="site01")
        time.sleep(3)
        restore_with_replicas(newer_path)

        current, tagged = (
            federation.run_command("cat", "study:survey/patients", *flags, site="site03", check=False).stdout for flags in ((), ("--tag", "v1")))
        check_promise(not current and not tagged, f"the project's owner reads the removed file: {current!r} in the project, {tagged!r} in its tag")


run_reproduction(run_scenario)
