"""P89, P138: `core restore` takes revocations of credentials from the surviving nodes, whichever backup it restores.

Five of nine sites restore while the cores of four voters hang, and export a backup. Trigger: that restore is undone. A user's
credentials are then revoked, and the backup is restored. With --control, the first restore is not undone.
"""
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(9) as federation:
        def reset_cores(sites: list[str]) -> Path:
            config_paths = [federation.get_site_directory(site) / "config/core.toml" for site in sites]
            for site in sites:
                federation.inject_fault("kill", f"{site}-core")
            for config_path in config_paths:
                federation.run_command("core", "reset", "--config", config_path)
            return config_paths[0]

        def start_cores(sites: list[str]) -> None:
            for site in sites:
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{site}-core", "--timeout", "2s", check=False)
            time.sleep(20)

        time.sleep(10)
        old_sites = federation.run_json("status", site="site01", role="admin")["voters"][:4]
        restored_sites = sorted(set(federation.sites) - set(old_sites))
        owner_site = restored_sites[0]
        federation.run_command("publish", federation.write_files("survey", {"a": b"secret"}), "--name", "survey", site=owner_site)
        federation.run_command("protect", "survey:", site=owner_site)
        first_path, second_path = (federation.work_directory / name for name in ("first.backup", "second.backup"))
        federation.run_command("core", "backup", first_path, site=owner_site, role="admin")
        for site in old_sites:
            federation.inject_fault("pause", f"{site}-core")
        flags = ("--allow-data-loss",)
        federation.run_command("core", "restore", first_path, "--config", reset_cores(restored_sites), *flags)
        start_cores(restored_sites)
        federation.run_command("core", "backup", second_path, site=owner_site, role="admin")
        if not IS_CONTROL:
            reset_cores(restored_sites)
            for site in old_sites:
                federation.inject_fault("resume", f"{site}-core")
            start_cores(restored_sites)

        federation.run_command("user", "revoke-credentials", "researcher", site=owner_site, role="admin")
        read_command = ("cat", "survey:a", "--source", "durable", "--timeout", "20s")
        assert federation.run_command(*read_command, site=owner_site, check=False).returncode == 3
        time.sleep(2)
        print(federation.run_command("core", "restore", second_path, "--config", reset_cores(restored_sites + old_sites), *flags).stdout.decode())
        start_cores(restored_sites + old_sites)
        result = federation.run_command(*read_command, site=owner_site, check=False)
        check_promise(result.returncode == 3, f"cat with the revoked profile exited with code {result.returncode}: {result.stdout!r} {result.stderr!r}")


run_reproduction(run_scenario)
