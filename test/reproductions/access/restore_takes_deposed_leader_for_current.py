"""B27, P73, P137: without --allow-unknown-restrictions, `core restore` refuses unless a replica was current at the failure.

The leader of `access` is cut off, and the other sites commit a `project remove`. All cores stop, and the former leader restores.
Trigger: it has appended commands of its own site, which never committed. With --control, it receives none.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(5) as federation:
        time.sleep(12)  # The leaders are rebalanced after the start.
        leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
        owner, member = sorted(set(federation.sites) - {leader})[:2]
        federation.run_command("publish", federation.write_files("survey", {"patients": b"secret"}), "--name", "survey", site=owner)
        federation.run_command("project", "create", "study", site=owner)
        federation.run_command("project", "add", "study", "survey:", site=owner)
        backup_path = export_backup(federation, "before")
        federation.inject_fault("partition", leader)
        clients = [federation.start_command("project", "create", f"other{number}", "--timeout", "2s", site=leader) for number in range(0 if IS_CONTROL else 8)]
        federation.run_command("project", "remove", "study", "survey/patients", site=owner)
        time.sleep(0.5)
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for client in clients:
            client.communicate()
        federation.inject_fault("heal")
        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        result = federation.run_command("core", "restore", backup_path, "--config", config_paths[leader], check=False)
        print(f"core restore exited with code {result.returncode}: {result.stdout!r} {result.stderr!r}")
        if b"--allow-data-loss" in result.stderr:
            return
        result.check_returncode()
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-core")
        time.sleep(8)
        federation.run_command("grant", "study", f"researcher@{member}", site=owner)
        read = federation.run_command("cat", "study:survey/patients", "--timeout", "30s", site=member, check=False)
        check_promise(not read.stdout, f"the restore and the grant needed no flag, and cat of the removed file returns {read.stdout!r}")


run_reproduction(run_scenario)
