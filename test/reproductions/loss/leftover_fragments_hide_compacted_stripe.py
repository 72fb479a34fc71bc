"""G3, P137: a file that was saved before the last `core backup` is readable after the restore of that backup.

Trigger: one store is stopped and one disk of another site is absent while a compaction merges two stripes. Both return
after every replica is lost. With --control, the disk stays attached.
"""
import json
import os
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def get_status() -> dict[str, object]:
            result = federation.run_command("status", "--json", "--timeout", "5s", site="site01", role="admin", check=False)
            return dict(json.loads(result.stdout)) if result.returncode == 0 else {}

        content = os.urandom(300_000)
        root = federation.write_files("survey", {"first": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        fragment_directory = next(federation.get_site_directory("site04").glob("*/fragments/*/*")).parents[1]
        federation.write_files("survey", {"second": os.urandom(300_000)})
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "daily")

        federation.inject_fault("kill", "site05-store")
        if not IS_CONTROL:
            fragment_directory.rename(fragment_directory.with_name("detached"))
        time.sleep(20)
        result = federation.run_command("compact", "survey", "--timeout", "12s", site="site01", check=False)
        print(f"compact: exit code {result.returncode}: {(result.stdout + result.stderr).decode()}")
        shutil.rmtree(root)

        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        for pattern in ("raft.reset-*", "backups"):
            for path in list(federation.sim_directory.glob(f"sites/*/*/core/{pattern}")):
                shutil.rmtree(path)
        if not IS_CONTROL:
            fragment_directory.with_name("detached").rename(fragment_directory)
        for process in ("site05-store", "site01-core", "site03-core", "site04-core", "site05-core"):
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", process, "--timeout", "1s", check=False)
        time.sleep(10)
        result = federation.run_command(
            "core", "restore", backup_path, "--config", config_paths["site02"], "--source-only", "--allow-data-loss", check=False)
        print(f"core restore without --allow-data-loss: exit code {result.returncode}: {result.stderr.decode()}")
        if result.returncode:
            federation.run_command(
                "core", "restore", backup_path, "--config", config_paths["site02"], "--source-only", "--allow-data-loss")
        federation.inject_fault("start", "site02-core")
        if not wait_until(lambda: get_status().get("durable_writes_ready"), 90):
            raise RuntimeError("durable writes are not ready 90 s after core restore")
        time.sleep(15)
        print(get_status()["stripes"], sorted(path.name for path in federation.sim_directory.glob("sites/*/*/fragments/*/*")))
        result = federation.run_command("cat", "survey:first", "--snapshot", 1, "--timeout", "15s", site="site01", check=False)
        check_promise(result.stdout == content, f"with every site and disk up, cat exited {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
