"""B27, P73, docs/operations/runbooks.md, step 4 of the restore: a current replica supplies the later removals from projects.

After a backup, the leader of `access` is cut off, and the other sites commit a `project remove`. All cores but a current one stop, and
the former leader's site restores the backup. Trigger: a manager at that site has tried to remove another file of the project, which
timed out and never committed. --control omits that command.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(5) as federation:
        time.sleep(12)  # The leaders are rebalanced after the start.
        leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
        owner, member = sorted(set(federation.sites) - {leader})[:2]
        federation.run_command("publish", federation.write_files("survey", {"patients": b"secret", "notes": b"notes"}), "--name", "survey", site=owner)
        federation.run_command("project", "create", "study", site=owner)
        federation.run_command("project", "add", "study", "survey:", site=owner)
        federation.run_command("grant", "study", f"researcher@{leader}", "--role", "manager", site=owner)
        backup_path = export_backup(federation, "before")
        federation.inject_fault("partition", leader)
        if not IS_CONTROL:
            result = federation.run_command("project", "remove", "study", "survey/notes", "--timeout", "2s", site=leader, check=False)
            assert result.returncode == 4, result
        federation.run_command("project", "remove", "study", "survey/patients", site=owner)
        time.sleep(1)
        stopped_sites = [site for site in federation.sites if site != owner]
        for site in stopped_sites:
            federation.inject_fault("kill", f"{site}-core")
        federation.inject_fault("heal")
        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        for site in stopped_sites:
            federation.run_command("core", "reset", "--config", config_paths[site])
        time.sleep(7)
        print(federation.run_command("core", "restore", backup_path, "--config", config_paths[leader], "--allow-data-loss").stdout.decode())
        federation.inject_fault("kill", f"{owner}-core")
        federation.run_command("core", "reset", "--config", config_paths[owner])
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-core")
        time.sleep(8)
        federation.run_command("grant", "study", f"researcher@{member}", site=owner)
        read = federation.run_command("cat", "study:survey/patients", "--timeout", "30s", site=member, check=False)
        check_promise(not read.stdout, f"with a current replica, the restore undid the removal, and cat returns {read.stdout!r}")


run_reproduction(run_scenario)
