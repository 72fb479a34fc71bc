"""P137, P49, G3: after a restore, a fetch of a project returns all files of its version, or fails.

Trigger: one link was cut, so the core that gives `core backup --allow-stale` has a stale index shard, and current
`access` and `durability` groups. Another survivor has the shard. With --control, no link is cut.
"""
import time
from typing import Any

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        def get_groups() -> list[Any]:
            return list(federation.run_json("core", "status", site="site01", role="admin")["groups"])

        def reset_core(site: str) -> str:
            config_path = str(federation.get_site_directory(site) / "config" / "core.toml")
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", config_path)
            return config_path

        time.sleep(12)  # The leaders are balanced.
        for owner in sorted(federation.sites):
            collection, earlier_groups = f"survey-{owner}", get_groups()
            root = federation.write_files(collection, {"a": b"a", "b": b"b"})
            federation.run_command("publish", root, "--name", collection, site=owner)
            time.sleep(1)
            groups = get_groups()
            shard = max(range(2, len(groups)), key=lambda i: int(groups[i]["applied_index"] - earlier_groups[i]["applied_index"]))
            shard_leader, other_leaders = groups[shard]["leader"], {groups[0]["leader"], groups[1]["leader"]}
            if shard_leader not in other_leaders:
                break
        stale_site = min(set(federation.sites) - other_leaders - {shard_leader, owner})
        federation.run_command("protect", f"{collection}:", site=owner)
        federation.run_command("project", "create", "study", site=owner)
        federation.run_command("project", "add", "study", f"{collection}:a", site=owner)
        time.sleep(1)
        if not IS_CONTROL:
            federation.inject_fault("partition", stale_site, "--from", shard_leader)
        federation.run_command("project", "add", "study", f"{collection}:b", site=owner)
        frozen = federation.run_json("project", "freeze", "study", site=owner)
        time.sleep(1)
        survivors = [stale_site, owner]
        lost_sites = sorted(set(federation.sites) - set(survivors))
        federation.inject_fault("partition", ",".join(survivors))
        for site in lost_sites:
            federation.inject_fault("kill", site)
        time.sleep(6)
        federation.inject_fault("heal")
        backup_path = federation.work_directory / "backup"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site=stale_site, role="admin")
        restore = federation.run_command(
            "core", "restore", backup_path, "--config", reset_core(stale_site), "--allow-data-loss", "--without-site", ",".join(lost_sites), check=IS_CONTROL)
        if restore.returncode:
            print(restore.stderr.decode())
            return
        reset_core(owner)
        for site in survivors:
            federation.inject_fault("start", f"{site}-core")
        output_directory = federation.create_output_directory()
        result = federation.run_command("fetch", "study:", output_directory, site=owner, check=False)
        paths = sorted(hash_tree(output_directory))
        print(result.stderr.decode())
        check_promise(
            result.returncode == 0 and len(paths) == 2,
            f"core restore needed no --allow-data-loss; fetch exited {result.returncode} with {paths}; the freeze gave {frozen}, "
            f"and project show gives {federation.run_json('project', 'show', 'study', site=owner)}")


run_reproduction(run_scenario)
