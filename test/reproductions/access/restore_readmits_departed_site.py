"""P137: after a restore the federation serves again, and a site that has left returns only with approvals.

Trigger: that site restores a backup from before its leave. With --control, a member restores it.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup

DEPARTED = "site06"


def run_scenario() -> None:
    with start_federation(site_count=6, get_site_settings=lambda number: "disk_count = 2") as federation:
        backup_path = export_backup(federation, "before")
        federation.run_command("site", "leave", DEPARTED, site=DEPARTED, role="admin")
        config_paths = {site: federation.get_site_directory(site) / "config" / "core.toml" for site in federation.sites}
        for site in config_paths:
            federation.inject_fault("kill", f"{site}-core")
        for config_path in config_paths.values():
            federation.run_command("core", "reset", "--config", config_path)
        restorer = "site01" if IS_CONTROL else DEPARTED
        # No member answers a site that has left.
        restore = federation.run_command(
            "core", "restore", backup_path, "--config", config_paths[restorer], "--allow-data-loss", "--without-site", ",".join(config_paths), check=False)
        if restore.returncode and (IS_CONTROL or b"has left the federation" not in restore.stderr):
            raise RuntimeError(f"core restore failed: {restore.stderr!r}")
        if restore.returncode:
            restorer = "site01"
            federation.run_command("core", "restore", backup_path, "--config", config_paths[restorer], "--allow-data-loss")
        for site in config_paths:
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-core", check=False)

        def get_states() -> dict[str, str]:
            return {site["name"]: site["state"] for site in federation.list_rows("site", "list", site="site01", role="admin")}

        check_promise(wait_until(lambda: get_states().get(DEPARTED) in ("lost", "left"), 45),
                      f"45 s after the restore at {restorer}, site01 lists {get_states()}")


run_reproduction(run_scenario)
