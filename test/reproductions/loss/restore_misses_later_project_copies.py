"""G3, P137: without --allow-data-loss, `core restore` refuses a backup if the reset replica has later copies.

Trigger: the backup is taken while a `protect PROJECT:` uploads its last stripe. With --control, it is taken before that protect.
"""
import json
import os
import shutil
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(5) as federation:
        def get_stripe_counts() -> Any:
            result = federation.run_command("status", "--json", "--timeout", "5s", site="site02", role="admin", check=False)
            status = json.loads(result.stdout) if result.returncode == 0 else {}
            return status["stripes"] if status.get("durable_writes_ready") else {}

        content, backup_path = os.urandom(8_000_000), federation.work_directory / "metadata.backup"
        root = federation.write_files("data", {"a": content})
        for arguments in (("publish", root, "--name", "data"), ("project", "create", "study"), ("project", "add", "study", "data:")):
            federation.run_command(*arguments, site="site01")
        if IS_CONTROL:
            federation.run_command("core", "backup", backup_path, site="site02", role="admin")
        federation.inject_fault("set-link", "site01", 40)
        with federation.start_command("protect", "study:", site="site01") as process:
            if not IS_CONTROL:
                if not wait_until(lambda: get_stripe_counts().get("reserved"), 20, 0.1):
                    raise RuntimeError("no stripe is reserved 20 s after protect started")
                federation.run_command("core", "backup", backup_path, site="site02", role="admin")
            process.communicate()
        if process.returncode:
            raise RuntimeError(f"protect exited with code {process.returncode}")
        shutil.rmtree(root)
        federation.run_command("cat", "study:data/a", site="site01")

        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        result = federation.run_command("core", "restore", backup_path, "--config", config_paths["site02"], check=False)
        if result.returncode:
            if b"--allow-data-loss" not in result.stderr:
                raise RuntimeError(f"core restore failed with {result.stderr!r}")
            return
        for site in federation.sites:
            federation.inject_fault("start", f"{site}-core")
        if not wait_until(get_stripe_counts, 90):
            raise RuntimeError("durable writes are not ready 90 s after core restore")
        result = federation.run_command("cat", "study:data/a", "--timeout", "15s", site="site01", check=False)
        check_promise(result.stdout == content, f"core restore exited 0 without a flag, and cat of the saved file says {result.stderr[-250:]!r}")


run_reproduction(run_scenario)
