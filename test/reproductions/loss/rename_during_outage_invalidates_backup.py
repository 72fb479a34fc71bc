"""P137, P36, G3: the copies of the newest backup are readable after `core restore`, unless a compaction moved them.

Trigger: while one store is down, a saved file is renamed and protected. The store then returns with all its data.
With --control, no store is down during that protect.
"""
import os
import shutil
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(7) as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        def list_stripes() -> list[Any]:
            return federation.list_rows("stripe", "list", site="site01", role="admin")

        content = os.urandom(2_000_000)
        root = federation.write_files("survey", {"draft": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        backup_path = federation.work_directory / "backup"
        federation.run_command("core", "backup", backup_path, site="site01", role="admin")
        stripe = list_stripes()[0]
        store = max(fragment["site"] for fragment in stripe["fragments"]) + "-store"
        if not IS_CONTROL:
            federation.inject_fault("kill", store)
            assert wait_until(lambda: get_status()["stripes"]["degraded"], 60), "the stripe is not degraded"
        (root / "draft").rename(root / "final")
        federation.run_command("protect", "survey:", site="site01")
        if not IS_CONTROL:
            federation.inject_fault("start", store)
        wait_until(lambda: False, 15)  # The stores process their deletions.
        stripe_states = [(row["id"], row["state"]) for row in list_stripes()]
        shutil.rmtree(root)

        usage = federation.run_command("core", "restore", "--help").stdout.decode()
        flags = [flag for flag in ("--source-only", "--allow-data-loss") if flag in usage]
        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in sorted(federation.sites)}
        for site in config_paths:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        federation.run_command("core", "restore", backup_path, "--config", config_paths["site01"], *flags)
        for site in config_paths:
            federation.inject_fault("start", f"{site}-core")
        errors: list[bytes] = []

        def is_readable() -> bool:
            result = federation.run_command("cat", "survey:draft", "--snapshot", 1, "--timeout", "10s", site="site01", check=False)
            errors.append(result.stderr)
            return result.stdout == content

        check_promise(
            wait_until(is_readable, 40, 2),
            f"the backup has stripe {stripe['id']}, the rename left {stripe_states}, and after the restore cat gives {errors[-1][:400]!r}")


run_reproduction(run_scenario)
