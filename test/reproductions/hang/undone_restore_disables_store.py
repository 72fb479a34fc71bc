"""P133, P16, P142: after the runbook's reset of a core that was restored by mistake, its site's store works.

A partitioned site restores, and its core is reset after the partition. Its store is even restarted.
With --control, `core restore` is omitted.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation() as federation:
        root = federation.write_files("survey", {"a": os.urandom(2_000_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        fragment = max(federation.sim_directory.glob("sites/*/disk*/fragments/*/*"))
        site = fragment.parents[3].name
        config_path = federation.get_site_directory(site) / "config" / "core.toml"
        backup_path = federation.work_directory / "metadata.backup"

        def reset_core() -> None:
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", config_path)

        def start_node(role: str) -> None:
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-{role}", check=False)

        def run_fsck() -> int:
            return federation.run_command(
                "fsck", "--site", site, "--timeout", "5s", site=site, role="admin", check=False).returncode

        federation.run_command("core", "backup", backup_path, site=site, role="admin")
        for number in range(3):
            federation.write_files("survey", {f"later{number}": os.urandom(2_000_000)})
            federation.run_command("protect", "survey:", site="site01")
        federation.inject_fault("partition", site)
        if not IS_CONTROL:
            reset_core()
            federation.run_command("core", "restore", backup_path, "--without-site", ",".join(federation.sites), "--allow-data-loss", "--config", config_path)
            start_node("core")
        time.sleep(15)
        reset_core()
        federation.inject_fault("heal")
        start_node("core")
        time.sleep(10)
        federation.inject_fault("kill", f"{site}-store")
        fragment.unlink()
        start_node("store")
        is_rebuilt = wait_until(lambda: fragment.exists() and run_fsck() == 0, 75, 3)
        status = federation.run_json("status", site="site01", role="admin")
        check_promise(
            is_rebuilt,
            f"75 s after the store's restart, fragment.exists() is {fragment.exists()}, fsck exits {run_fsck()}, by_margin is "
            f"{status['stripes']['by_margin']}, and the warnings are {status['warnings']}")


run_reproduction(run_scenario)
