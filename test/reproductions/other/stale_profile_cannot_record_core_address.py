"""P120: `site set --core-address` records a moved core while one core has kept its address.

Trigger: that core's site joined after the administrator's profile was last used. With --control, the profile runs
`status` after the admission.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(3) as federation:
        profile = federation.work_directory / "idle-admin"
        shutil.copytree(federation.sites["site02"]["admin_profile"], profile)
        federation.run_command("sim", "add-site", "--dir", federation.sim_directory, "site04")
        if IS_CONTROL:
            federation.run_command("--profile", profile, "status")
        for name, site in federation.sites.items():
            federation.inject_fault("kill", f"{name}-core")
            config_path = federation.get_site_directory(name) / "config" / "core.toml"
            config_path.write_text(config_path.read_text().replace(f"{site['host']}:7400", f"{site['host']}:7500"))
        starts = [federation.start_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{name}-core") for name in federation.sites]
        for start in starts:
            start.communicate(timeout=120)
        address = f"{federation.sites['site02']['host']}:7500"
        result = federation.run_command("--profile", profile, "site", "set", "site02", "--core-address", address, "--timeout", "30s", check=False)
        check_promise(result.returncode == 0, f"site set exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
