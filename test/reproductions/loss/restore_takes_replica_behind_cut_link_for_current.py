"""G3, P137: without a flag, `core restore` discards no saved copy that a stopped core still has.

One link is cut, between the restoring site and the leader of durability, and a file is saved. Every core then stops.
Trigger: the gateways restart before the restore, as after a reboot. With --control, they keep running.
"""
import os
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(7) as federation:
        time.sleep(10)
        groups = federation.run_json("core", "status", site="site01", role="admin")["groups"]
        leaders = {group["group"]: group["leader"] for group in groups}
        owner_site, restoring_site = sorted(federation.sites.keys() - {leaders["access"], leaders["durability"]})[:2]
        content = os.urandom(100_000)
        root = federation.write_files("survey", {"a": content})
        federation.run_command("publish", root, "--name", "survey", site=owner_site)
        federation.inject_fault("partition", restoring_site, "--from", leaders["durability"])
        time.sleep(20)
        federation.run_command("protect", "survey:", site=owner_site)
        shutil.rmtree(root)
        time.sleep(2)
        backup_path = federation.work_directory / "survivor.backup"
        for site in federation.sites.keys() - {restoring_site}:
            federation.inject_fault("kill", f"{site}-core")
        federation.run_command("core", "backup", backup_path, "--allow-stale", "--timeout", "6s", site=restoring_site, role="admin")
        federation.inject_fault("kill", f"{restoring_site}-core")
        federation.inject_fault("heal")
        for site in [] if IS_CONTROL else federation.sites:
            federation.inject_fault("kill", f"{site}-gateway")
            federation.inject_fault("start", f"{site}-gateway")
        time.sleep(3)

        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in federation.sites}
        federation.run_command("core", "reset", "--config", config_paths[restoring_site])
        result = federation.run_command("core", "restore", backup_path, "--config", config_paths[restoring_site], check=False)
        if b"was not restored" in result.stderr:
            print(result.stderr.decode())
            return
        result.check_returncode()
        federation.inject_fault("start", f"{restoring_site}-core")
        for site in federation.sites.keys() - {restoring_site}:
            federation.run_command("core", "reset", "--config", config_paths[site])
            federation.inject_fault("start", f"{site}-core")
        time.sleep(10)
        result = federation.run_command("cat", "survey:a", "--source", "durable", site=owner_site, check=False)
        check_promise(result.stdout == content, f"core restore exited 0 without a flag, and cat of the saved file says {result.stderr[-250:]!r}")


run_reproduction(run_scenario)
