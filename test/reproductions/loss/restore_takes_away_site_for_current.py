"""G3, P137: without an override, `core restore` refuses a replica that was not current at the failure.

Trigger: the restoring site was stopped during a `site away` window, so the directory did not change.
In a second federation, it runs without a link to the leader of the durability group.
With --control, it was stopped without a window.
"""
import json
import os
import shutil
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

STALE_SITE = "site02"
SURVIVING_SITES = ["site01", "site03", "site04"]
DESTROYED_CORE_SITES = ["site05", "site06", "site07"]


def check_restore(is_link_cut: bool) -> None:
    with start_federation() as federation:
        def get_config_path(site: str) -> object:
            return federation.get_site_directory(site) / "config" / "core.toml"

        def get_status() -> Any:
            result = federation.run_command("status", "--json", "--timeout", "5s", site="site01", role="admin", check=False)
            return json.loads(result.stdout) if result.returncode == 0 else {}

        def is_ready() -> bool:
            status = get_status()
            return bool(status.get("durable_writes_ready") and not status["stripes"]["unconfirmed"])

        secret, later = os.urandom(50_000), os.urandom(50_000)
        root = federation.write_files("data", {"public": b"public", "secret": secret})
        for arguments in (("publish", root, "--name", "data"), ("protect", "data:"), ("project", "create", "study"),
                          ("project", "add", "study", "data:")):
            federation.run_command(*arguments, site="site01")
        if is_link_cut:
            for _ in range(5):
                wait_until(lambda: False, 12)  # The leaders are rebalanced after a start.
                leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][1]["leader"]
                if leader not in (STALE_SITE, "site01"):
                    break
                federation.inject_fault("kill", f"{leader}-core")
                wait_until(lambda: False, 3)
                federation.inject_fault("start", f"{leader}-core")
            else:
                raise RuntimeError(f"{leader} leads the durability group")
            federation.inject_fault("partition", STALE_SITE, "--from", leader)
        else:
            if not IS_CONTROL:
                federation.run_command("site", "away", STALE_SITE, "--for", "48h", site=STALE_SITE, role="admin")
            wait_until(lambda: False, 10)  # The administrator stops the site after its vote has moved.
            federation.inject_fault("kill", STALE_SITE)
        wait_until(lambda: False, 15)
        federation.write_files("data", {"later": later})
        federation.run_command("protect", "data:", site="site01")
        (root / "later").unlink()
        federation.run_command("project", "remove", "study", "data/secret", site="site01")

        # Three cores lose their metadata, and three are only stopped. All gateways and stores run.
        for site in SURVIVING_SITES + DESTROYED_CORE_SITES:
            federation.inject_fault("kill", f"{site}-core")
        for site in DESTROYED_CORE_SITES:
            for replica_path in list(federation.get_site_directory(site).glob("*/core/raft")):
                shutil.rmtree(replica_path)
        if is_link_cut:
            federation.inject_fault("kill", f"{STALE_SITE}-core")
            federation.inject_fault("heal")
        for role in ("gateway", "store"):
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{STALE_SITE}-{role}", "--timeout", "3s", check=False)
        source = federation.run_json("core", "reset", "--config", get_config_path(STALE_SITE))["moved_to"][0]
        result = federation.run_command("core", "restore", source, "--config", get_config_path(STALE_SITE), check=False)
        print(f"core restore: exit code {result.returncode}: {(result.stdout + result.stderr).decode()}")
        if result.returncode:
            if b"--allow-data-loss" not in result.stderr and b"--without-site" not in result.stderr:
                raise RuntimeError("core restore failed for an unrelated reason")
            return
        for site in federation.sites:
            if site != STALE_SITE:
                federation.run_command("core", "reset", "--config", get_config_path(site))
            federation.inject_fault("start", f"{site}-core")
        if not wait_until(is_ready, 90):
            raise RuntimeError("durable writes are not ready 90 s after core restore")
        federation.run_command("grant", "study", "researcher@site03", site="site01")
        problems = []
        result = federation.run_command("cat", "data:later", "--timeout", "15s", site="site01", check=False)
        if result.stdout != later:
            problems.append(f"cat of a saved file exits {result.returncode}")
        if federation.run_command("cat", "study:data/secret", "--timeout", "15s", site="site03", check=False).stdout == secret:
            problems.append("a member reads a file that was removed from the project")
        check_promise(not problems, f"core restore of a stale replica exited 0 without any override: {'; '.join(problems)}")


def run_scenario() -> None:
    check_restore(is_link_cut=False)
    if not IS_CONTROL:
        check_restore(is_link_cut=True)


run_reproduction(run_scenario)
