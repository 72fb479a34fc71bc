"""P89, P90: `user revoke-credentials` and `--revoke-others` end every earlier profile.

Trigger: the profiles were issued while site05 followed a mistaken restore, which was then undone as the runbook's
row `histories_differ` says. With --control, they are issued after it was undone.
"""
import json
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site05"


def run_scenario() -> None:
    with start_federation(5) as federation:
        work, config_directory = federation.work_directory, federation.get_site_directory(SITE) / "config"
        administrator: dict[str, Any] = {"site": SITE, "role": "admin"}

        def reset_core() -> None:
            federation.inject_fault("kill", f"{SITE}-core")
            federation.run_command("core", "reset", "--config", config_directory / "core.toml")

        def has_rejoined() -> bool:
            result = federation.run_command("core", "status", "--json", "--timeout", "5s", check=False, **administrator)
            return result.returncode == 0 and all(group["voting"] and len(group["voters"]) == 5 for group in json.loads(result.stdout)["groups"])

        def issue_profiles() -> None:
            (work / "token").write_bytes(federation.run_command("user", "add", "alice", **administrator).stdout)
            federation.run_command("--profile", work / "laptop", "login", "--token-file", work / "token")
            federation.run_command("--profile", work / "admin", "site", "create-admin", "--config", config_directory / "gateway.toml")

        federation.run_command("publish", federation.write_files("data", {"a": b"secret"}), "--name", "data", site="site01")
        for arguments in (("project", "create", "study"), ("project", "add", "study", "data:")):
            federation.run_command(*arguments, site="site01")
        # Without --allow-stale, this waits until SITE has applied every group, including the index shards.
        federation.run_command("core", "backup", work / "current.backup", **administrator)
        federation.inject_fault("partition", SITE)
        federation.run_command("core", "backup", work / "first.backup", "--allow-stale", **administrator)
        reset_core()
        federation.run_command("core", "restore", work / "first.backup", "--allow-data-loss", "--without-site", "site01,site02,site03,site04",
                               "--config", config_directory / "core.toml")
        federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-core", check=False)
        time.sleep(15)
        if not IS_CONTROL:
            issue_profiles()
        federation.inject_fault("heal")
        reset_core()
        federation.inject_fault("start", f"{SITE}-core")
        if not wait_until(has_rejoined, 60):
            raise RuntimeError(f"{SITE} is not a voter 60 s after its reset")
        time.sleep(10)
        if IS_CONTROL:
            issue_profiles()
        else:
            federation.run_command("user", "add", "alice", **administrator)  # The undone history took the user with it.
        federation.run_command("grant", "study", f"alice@{SITE}", site="site01")
        federation.run_command("--profile", work / "laptop", "cat", "study:data/a", check=IS_CONTROL)

        federation.run_command("user", "revoke-credentials", "alice", **administrator)
        federation.run_command("--profile", work / "new-admin", "site", "create-admin", "--config", config_directory / "gateway.toml", "--revoke-others")
        time.sleep(10)
        if federation.run_command("user", "list", check=False, **administrator).returncode != 3:
            raise RuntimeError("the administrator's original profile is not refused")
        problems = []
        if federation.run_command("--profile", work / "laptop", "cat", "study:data/a", "--timeout", "10s", check=False).stdout == b"secret":
            problems.append("the revoked user profile read a file")
        if federation.run_command("--profile", work / "admin", "core", "backup", work / "second.backup", "--timeout", "10s", check=False).returncode == 0:
            problems.append("the revoked administrator profile downloaded all metadata")
        check_promise(not problems, f"10 s after the revocations exited 0, {' and '.join(problems)}")


run_reproduction(run_scenario)
