"""B27, P66, docs/operations/runbooks.md, step 4 of the restore: any gateway supplies later unpublications, and a replica later removals.

The leader of `access` is cut off, and the other sites commit a `project remove`, an `unpublish` and another command. All cores but
one stop, and the former leader restores its own reset replica. Trigger: it has appended commands of its own site, which never
committed. With --control, it receives none. With --without-replicas, every core stops, and only the `unpublish` is checked.
"""
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

HAS_REPLICA = "--without-replicas" not in sys.argv


def run_scenario() -> None:
    with start_federation(5) as federation:
        time.sleep(12)  # The leaders are rebalanced after the start.
        leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
        owner, member = sorted(set(federation.sites) - {leader})[:2]
        for name in ("survey", "draft"):
            federation.run_command("publish", federation.write_files(name, {"patients": b"secret"}), "--name", name, site=owner)
        federation.run_command("project", "create", "study", site=owner)
        federation.run_command("project", "add", "study", "survey:", "draft:", site=owner)
        federation.inject_fault("partition", leader)
        clients = [federation.start_command("project", "create", f"other{number}", "--timeout", "2s", site=leader) for number in range(0 if IS_CONTROL else 8)]
        federation.run_command("project", "remove", "study", "survey/patients", site=owner)
        federation.run_command("unpublish", "draft", site=owner)
        federation.run_command("project", "create", "later", site=owner)
        time.sleep(1)
        stopped_sites = [site for site in federation.sites if site != owner or not HAS_REPLICA]
        for site in stopped_sites:
            federation.inject_fault("kill", f"{site}-core")
        for client in clients:
            client.communicate()
        federation.inject_fault("heal")
        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        for site in stopped_sites:
            federation.run_command("core", "reset", "--config", config_paths[site])
        time.sleep(7)
        replica_path = min(federation.get_site_directory(leader).glob("*/core/raft.reset-*"))
        flag = "--allow-data-loss" if HAS_REPLICA else "--allow-data-loss"
        print(federation.run_command("core", "restore", replica_path, "--config", config_paths[leader], flag).stdout.decode())
        if HAS_REPLICA:
            federation.inject_fault("kill", f"{owner}-core")
            federation.run_command("core", "reset", "--config", config_paths[owner])
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-core")
        time.sleep(15)
        federation.run_command("grant", "study", f"researcher@{member}", site=owner)
        readable_names = [
            name for name in (("survey", "draft") if HAS_REPLICA else ("draft",))
            if federation.run_command("cat", f"study:{name}/patients", "--timeout", "20s", site=member, check=False).stdout
        ]
        check_promise(not readable_names, f"after core restore {flag}, a member reads the removed or unpublished files of {readable_names}")


run_reproduction(run_scenario)
