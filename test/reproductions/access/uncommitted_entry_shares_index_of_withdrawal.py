"""B27, docs/runbooks.md, step 4 of the restore: any surviving gateway supplies the contributors' later withdrawals.

After a backup, the leader of `access` is cut off, and a contributor at another site withdraws a file. All cores stop, all gateways
run, and the former leader's site restores the backup. Trigger: a contributor at that site has tried eight withdrawals at once, which
never committed, and one of which has the committed one's log index. With --control it has tried one.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(5) as federation:
        time.sleep(12)  # The leaders are rebalanced after the start.
        leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
        owner, contributor = sorted(set(federation.sites) - {leader})[:2]
        federation.run_command("project", "create", "study", site=owner)
        for site, name in ((contributor, "survey"), (leader, "notes")):
            federation.run_command("publish", federation.write_files(name, dict.fromkeys("abcdefgh", b"secret")), "--name", name, site=site)
            federation.run_command("grant", "study", f"researcher@{site}", "--role", "manager", site=owner)
            federation.run_command("project", "add", "study", f"{name}:", site=site)
        backup_path = export_backup(federation, "before")
        federation.inject_fault("partition", leader)
        paths = "a" if IS_CONTROL else "abcdefgh"
        clients = [federation.start_command("project", "remove", "study", f"notes/{path}", "--timeout", "2s", site=leader) for path in paths]
        for client in clients:
            client.communicate()
            assert client.returncode == 4, client
        federation.run_command("project", "remove", "study", "survey/a", site=contributor)
        assert federation.run_command("cat", "study:survey/a", site=owner, check=False).returncode == 3
        time.sleep(3)
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        federation.inject_fault("heal")
        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        time.sleep(7)
        flags = ("--allow-data-loss",)
        print(federation.run_command("core", "restore", backup_path, "--config", config_paths[leader], *flags).stdout.decode())
        for site in [leader, *sorted(set(federation.sites) - {leader})]:
            federation.inject_fault("start", f"{site}-core")
        time.sleep(8)
        federation.run_command("cat", "study:survey/b", site=owner)
        read = federation.run_command("cat", "study:survey/a", "--timeout", "30s", site=owner, check=False)
        check_promise(not read.stdout, f"the restore undid the contributor's withdrawal, and the project's owner reads {read.stdout!r}")


run_reproduction(run_scenario)
