"""P66, docs/runbooks.md: a restore of a backup that follows an undone restore keeps later transfers and unpublications.

The cores of four of seven voters hang, the five other sites restore, and that restore is undone. The owner then unpublishes a
collection and transfers a project, and a backup of the undone history is restored. Trigger: in the undone history, the owner had
unpublished the collection and published it again, and had transferred the project to another user. --control omits those commands.
"""
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(9) as federation:
        def reset_cores(sites: list[str]) -> Path:
            config_paths = [federation.get_site_directory(site) / "config/core.toml" for site in sites]
            for site in sites:
                federation.inject_fault("kill", f"{site}-core")
            for config_path in config_paths:
                federation.run_command("core", "reset", "--config", config_path)
            return config_paths[0]

        def start_cores(sites: list[str]) -> None:
            for site in sites:
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-core", "--timeout", "2s", check=False)

        time.sleep(10)
        old_sites = federation.run_json("status", site="site01", role="admin")["voters"][:4]
        restored_sites = sorted(set(federation.sites) - set(old_sites))
        owner_site, undone_owner_site = restored_sites[:2]
        root = federation.write_files("draft", {"a": b"a"})
        federation.run_command("publish", root, "--name", "draft", site=owner_site)
        federation.run_command("project", "create", "study", site=owner_site)
        first_path, second_path = (federation.work_directory / name for name in ("first.backup", "second.backup"))
        federation.run_command("core", "backup", first_path, site=owner_site, role="admin")
        for site in old_sites:
            federation.inject_fault("pause", f"{site}-core")
        flags = ("--allow-data-loss",)
        federation.run_command("core", "restore", first_path, "--config", reset_cores(restored_sites), *flags)
        start_cores(restored_sites)
        time.sleep(15)
        if not IS_CONTROL:
            federation.run_command("unpublish", "draft", site=owner_site)
            federation.run_command("publish", root, "--name", "draft", site=owner_site)
            federation.run_command("grant", "study", f"researcher@{undone_owner_site}", site=owner_site)
            federation.run_command("transfer", "study", f"researcher@{undone_owner_site}", site=owner_site)
        federation.run_command("core", "backup", second_path, site=owner_site, role="admin")
        reset_cores(restored_sites)
        for site in old_sites:
            federation.inject_fault("resume", f"{site}-core")
        start_cores(restored_sites)
        time.sleep(25)

        federation.run_command("unpublish", "draft", site=owner_site)
        federation.run_command("transfer", "study", f"researcher@{old_sites[0]}", site=owner_site)

        def list_undone_changes() -> list[str]:
            def get_exit_code(site: str, *arguments: str) -> int:
                return federation.run_command(*arguments, "--timeout", "20s", site=site, check=False).returncode

            results = {
                "unpublish": get_exit_code(owner_site, "cat", "draft:a") == 0,
                "transfer (the recipient is denied)": get_exit_code(old_sites[0], "project", "show", "study") == 3,
                "transfer (the undone recipient has access)": get_exit_code(undone_owner_site, "project", "show", "study") == 0,
            }
            return [change for change, is_undone in results.items() if is_undone]

        time.sleep(3)
        assert not list_undone_changes(), "a change had no effect"
        result = federation.run_command("core", "restore", second_path, "--config", reset_cores(restored_sites + old_sites), *flags)
        print(result.stdout.decode())
        start_cores(restored_sites + old_sites)
        time.sleep(20)
        undone_changes = list_undone_changes()
        check_promise(not undone_changes, f"the restore has undone {undone_changes}")


run_reproduction(run_scenario)
