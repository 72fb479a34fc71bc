"""P90: an administrator's profile that `--revoke-others` revoked stays revoked after a restore that saw the revocation.

Trigger: its site joined after the backup, and is admitted again. With --control, it joined before the backup.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site06"


def run_scenario() -> None:
    with start_federation(5) as federation:
        work, directory = federation.work_directory, federation.get_site_directory(SITE)

        def start_target(target: str) -> None:
            federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", target, check=False)

        def can_download_metadata(profile_name: str) -> bool:
            (work / "download").unlink(missing_ok=True)
            return federation.run_command(
                "--profile", work / profile_name, "core", "backup", work / "download", "--timeout", "5s", check=False).returncode == 0

        if not IS_CONTROL:
            federation.run_command("core", "backup", work / "backup", site="site01", role="admin")
        federation.run_command("sim", "add-site", "--dir", federation.sim_directory, SITE)
        federation.sites = federation.get_sites()
        if IS_CONTROL:
            federation.run_command("core", "backup", work / "backup", site="site01", role="admin")
        shutil.copytree(federation.sites[SITE]["admin_profile"], work / "stolen")
        federation.run_command(
            "--profile", work / "admin", "site", "create-admin", "--config", directory / "config" / "gateway.toml", "--revoke-others")
        if not wait_until(lambda: not can_download_metadata("stolen"), 10):
            raise RuntimeError("the revoked profile works before the restore")

        for site in federation.sites:
            federation.inject_fault("kill", f"{site}-core")
        for site in sorted(federation.sites):
            config_path = federation.get_site_directory(site) / "config" / "core.toml"
            federation.run_command("core", "reset", "--config", config_path)
            if site == "site01":
                federation.run_command("core", "restore", work / "backup", "--config", config_path, "--source-only", "--allow-data-loss")
            if site != SITE:
                start_target(f"{site}-core")
        if not IS_CONTROL:
            (work / "token").write_text(federation.run_json("site", "invite", SITE, site="site01", role="admin")["token"])
            federation.inject_fault("kill", SITE)
            shutil.rmtree(work / "admin")
            host = federation.sites[SITE]["host"]
            flags = ["--config-dir", directory / "config", "--host", host, "--link-mbit", 1000, "--metrics-address", f"{host}:7410",
                     "--pledge", "100GiB", "--region", "valley", "--proxy", f"http://{host}:7390", "--no-proxy", host, "--allow-shared-device"]
            for disk in federation.sites[SITE]["disks"]:
                flags += ["--disk" if disk["holds"] == "fragments" else "--metadata-disk", disk["path"]]
            request = federation.run_json("--profile", work / "admin", "site", "join", "--token-file", work / "token", *flags)
            federation.run_command("site", "approve", request["request_id"], site="site02", role="admin")
        start_target(SITE)
        federation.run_command("--profile", work / "admin", "status")  # The profile learns of the admission.
        if not wait_until(lambda: can_download_metadata("admin"), 30):
            raise RuntimeError(f"the core of {SITE} does not serve its administrator")
        check_promise(not can_download_metadata("stolen"), "the revoked profile downloaded all metadata")


run_reproduction(run_scenario)
