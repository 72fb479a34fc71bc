"""P66, docs/runbooks.md, step 4 of the restore: any gateway supplies later unpublications and transfers, and each agent its exclusions.

The cores of four of seven voters hang, the five other sites restore, and that restore is undone. The owner then unpublishes a
collection, excludes a file of another, and transfers a project. All replicas, gateways and agents survive the second restore.
Trigger: it is of a backup that followed the undone restore. With --control, it is of the first backup.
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
        owner_site = restored_sites[0]
        root = federation.write_files("survey", {"a": b"a", "secret": b"secret"})
        federation.run_command("publish", root, "--name", "survey", site=owner_site)
        federation.run_command("publish", federation.write_files("draft", {"a": b"a"}), "--name", "draft", site=owner_site)
        federation.run_command("project", "create", "study", site=owner_site)
        first_path, second_path = (federation.work_directory / name for name in ("first.backup", "second.backup"))
        federation.run_command("core", "backup", first_path, site=owner_site, role="admin")
        for site in old_sites:
            federation.inject_fault("pause", f"{site}-core")
        flags = ("--allow-data-loss",)
        federation.run_command("core", "restore", first_path, "--config", reset_cores(restored_sites), *flags)
        start_cores(restored_sites)
        time.sleep(15)
        federation.run_command("publish", root, "--name", "survey", "--exclude", "*.tmp", site=owner_site)
        federation.run_command("core", "backup", second_path, site=owner_site, role="admin")
        reset_cores(restored_sites)
        for site in old_sites:
            federation.inject_fault("resume", f"{site}-core")
        start_cores(restored_sites)
        time.sleep(25)

        federation.run_command("publish", root, "--name", "survey", "--exclude", "secret", site=owner_site)
        federation.run_command("unpublish", "draft", site=owner_site)
        federation.run_command("transfer", "study", f"researcher@{old_sites[0]}", site=owner_site)
        federation.run_command("user", "disable", "researcher", site=old_sites[1], role="admin")
        federation.run_command("user", "revoke-credentials", "researcher", site=old_sites[2], role="admin")

        def list_undone_changes() -> list[str]:
            probes = {
                "unpublish": (owner_site, "cat", "draft:a"), "--exclude": (owner_site, "cat", "survey:secret"),
                "transfer": (owner_site, "project", "show", "study"),
                "user disable": (old_sites[1], "project", "create", "first"), "revoke-credentials": (old_sites[2], "project", "create", "second"),
            }
            return [
                change for change, (site, *arguments) in probes.items()
                if federation.run_command(*arguments, "--timeout", "10s", site=site, check=False).returncode == 0
            ]

        time.sleep(3)
        assert not list_undone_changes(), "a change had no effect"
        result = federation.run_command("core", "restore", first_path if IS_CONTROL else second_path, "--config", reset_cores(restored_sites + old_sites), *flags)
        print(result.stdout.decode())
        start_cores(restored_sites + old_sites)
        time.sleep(20)
        # `restore confirm` asks for a publish, which exits 3 while the collection is suspended.
        federation.run_command("publish", federation.data_directory / "survey", "--name", "survey", site=owner_site, check=False)
        federation.run_command("restore", "confirm", "--keep-sharing", site=owner_site)
        result = federation.run_command("protect", "survey:", site=owner_site, check=False)
        print("protect:", result.returncode, result.stdout, result.stderr)
        undone_changes = list_undone_changes()
        check_promise(not undone_changes, f"the restore has undone {undone_changes}")


run_reproduction(run_scenario)
