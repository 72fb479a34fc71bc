"""P83, P137: after a restore, the administrators can transfer a collection whose owner's site is lost, and its copies are readable.

The collection is transferred to a user after the backup. That user's site is then destroyed, and every replica is lost.
Trigger: the user was added after the backup. With --control, before it.
With --later-site, the replicas survive, and the user's whole site has joined after the backup (with --control, before it).
"""
import shutil
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup

IS_LATER_SITE = "--later-site" in sys.argv
LOST_SITE = "site07" if IS_LATER_SITE else "site06"


def run_scenario() -> None:
    with start_federation(site_count=6) as federation:
        def add_owner() -> None:
            if IS_LATER_SITE:
                region = federation.list_rows("stripe", "list", site="site01", role="admin")[0]["region"]
                federation.run_command("sim", "add-site", "--dir", federation.sim_directory, LOST_SITE, f"--region={region}")
            token_path = federation.work_directory / "token"
            admin_profile = federation.get_sites()[LOST_SITE]["admin_profile"]
            token_path.write_bytes(federation.run_command("--profile", admin_profile, "user", "add", "bob").stdout)
            federation.run_command("--profile", federation.work_directory / "bob", "login", "--token-file", token_path)

        federation.run_command("publish", federation.write_files("survey", {"a": b"saved"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        if IS_CONTROL:
            add_owner()
        backup_path = export_backup(federation, "before")
        if not IS_CONTROL:
            add_owner()
        federation.run_command("transfer", "survey", f"bob@{LOST_SITE}", site="site01")
        federation.run_command("--profile", federation.work_directory / "bob", "cat", "survey:a", "--source", "durable")
        federation.inject_fault("destroy", LOST_SITE)

        survivors = [site for site in federation.sites if site != LOST_SITE]
        config_paths = {site: federation.get_site_directory(site) / "config/core.toml" for site in survivors}
        for site in survivors:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        for replica_path in [] if IS_LATER_SITE else list(federation.sim_directory.glob("sites/*/*/core/raft.reset-*")):
            shutil.rmtree(replica_path)
        print(federation.run_command(
            "core", "restore", backup_path, "--config", config_paths["site02"], "--without-site", LOST_SITE,
            "--source-only", "--allow-data-loss").stdout.decode())
        for site in survivors:
            federation.inject_fault("start", f"{site}-core")
        is_known_site = IS_CONTROL or not IS_LATER_SITE
        declaration = ("site", "declare-lost", LOST_SITE)
        assert not is_known_site or wait_until(
            lambda: federation.run_command(*declaration, site="site01", role="admin", check=False).returncode == 0, 90, 2)

        results = [
            federation.run_command("transfer", "survey", "researcher@site01", site=site, role="admin", check=False) for site in survivors]
        read = federation.run_command("cat", "survey:a", "--source", "durable", site="site01", check=False)
        if read.returncode and is_known_site:
            for site in survivors[:1]:
                result = federation.run_command("user", "disable", f"bob@{LOST_SITE}", site=site, role="admin", check=False)
                print("user disable:", result.returncode, result.stderr)
        check_promise(
            read.stdout == b"saved",
            f"the transfers by all administrators exit {[result.returncode for result in results]}: {results[-1].stderr!r}; "
            f"cat exits {read.returncode}")


run_reproduction(run_scenario)
