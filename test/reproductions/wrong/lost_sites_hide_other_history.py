"""P140, B27, B32: cores that missed a restore raise `histories_differ` and refuse `core recover`.

Four of seven sites are down, and the others restore. The four then start again, with every link working.
Trigger: the restored federation has declared them lost, as the runbook advises. With --control, it has not.
"""
import json
import os
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SURVIVING_SITES = ["site01", "site02", "site03"]
RETURNING_SITES = ["site04", "site05", "site06", "site07"]


def run_scenario() -> None:
    with start_federation() as federation:
        def get_config_path(site: str) -> object:
            return federation.get_site_directory(site) / "config" / "core.toml"

        def start_target(target: str) -> None:
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", target, "--timeout", "2s", check=False)

        def list_warning_kinds(site: str) -> list[str]:
            result = federation.run_command("status", "--json", "--timeout", "10s", site=site, role="admin")
            return sorted({warning["kind"] for warning in json.loads(result.stdout)["warnings"]})

        # Small pledges put the fragments at the returning sites, so that the read does not depend on the placement.
        for site in SURVIVING_SITES[1:]:
            federation.run_command("site", "set", site, "--pledge", "0", site=site, role="admin")
        content = os.urandom(100_000)
        root = federation.write_files("data", {"a": content})
        for arguments in (("publish", root, "--name", "data"), ("protect", "data:"), ("project", "create", "study"),
                          ("project", "add", "study", "data:"), ("grant", "study", "researcher@site04")):
            federation.run_command(*arguments, site="site01")
        shutil.rmtree(root)
        time.sleep(2)
        for site in RETURNING_SITES:
            federation.inject_fault("kill", site)
        time.sleep(6)
        backup_path = federation.work_directory / "metadata.backup"
        federation.run_command("core", "backup", backup_path, "--allow-stale", site="site01", role="admin")
        for site in SURVIVING_SITES:
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("core", "reset", "--config", get_config_path(site))
            if site == "site01":
                federation.run_command("core", "restore", backup_path, "--allow-data-loss", "--without-site", ",".join(RETURNING_SITES), "--config", get_config_path(site))
            start_target(f"{site}-core")
        federation.run_command("revoke", "study", "researcher@site04", site="site01")
        if not IS_CONTROL:
            for site in RETURNING_SITES:
                federation.run_command("site", "declare-lost", site, site="site01", role="admin")

        for site in RETURNING_SITES:
            for role in ("core", "gateway", "store"):
                start_target(f"{site}-{role}")
        time.sleep(15)
        kinds = {site: list_warning_kinds(site) for site in ("site01", "site04")}
        exit_codes = [federation.run_command("core", "recover", "--timeout", "10s", site=site, role="admin", check=False).returncode
                      for site in RETURNING_SITES]
        result = federation.run_command("cat", "study:data/a", "--timeout", "30s", site="site04", check=False)
        summary = f"warnings are {kinds}, core recover exits {exit_codes}, and cat by the revoked member exits {result.returncode}"
        print(summary, result.stderr[-300:])
        check_promise(0 not in exit_codes and result.stdout != content, summary)


run_reproduction(run_scenario)
