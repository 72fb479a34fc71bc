"""G1, G2: disks that were absent for a while do not replace the newer keys on the other disks.

The site installs a new authority while its fragment disks are unmounted. Trigger: the nodes then start once with the
fragment disks, but before the metadata disks are mounted. With --control, they start with all disks.
"""
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

SITE = "site02"
METADATA_NAMES = ["metadata1", "metadata2"]
FRAGMENT_NAMES = ["disk01", "disk02", "disk03", "disk04"]
# This exceeds two of a node's checks of its sealing key.
SEALING_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        directory, work = federation.get_site_directory(SITE), federation.work_directory
        config_path, profile = directory / "config/gateway.toml", work / "new-admin"

        def unmount_disks(names: list[str]) -> None:
            for name in names:
                (directory / name).rename(work / name)
                (directory / name).mkdir()

        def mount_disks(names: list[str]) -> None:
            for name in names:
                shutil.rmtree(directory / name)
                (work / name).rename(directory / name)

        def start_nodes() -> None:
            for role in ("core", "gateway", "store"):
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-{role}", check=False)

        time.sleep(SEALING_DELAY_SECONDS)
        federation.inject_fault("kill", SITE)
        unmount_disks(FRAGMENT_NAMES)
        start_nodes()
        request_id = federation.run_json("site", "replace-authority", "--config", config_path)["request_id"]
        for site in ("site01", "site03"):
            federation.run_command("site", "approve", request_id, site=site, role="admin")
        federation.inject_fault("kill", SITE)
        federation.run_command("--profile", profile, "site", "replace-authority", "--config", config_path, "--install")
        mount_disks(FRAGMENT_NAMES)
        if not IS_CONTROL:
            unmount_disks(METADATA_NAMES)
            start_nodes()
            time.sleep(SEALING_DELAY_SECONDS)
            federation.inject_fault("kill", SITE)
            mount_disks(METADATA_NAMES)
        start_nodes()
        time.sleep(SEALING_DELAY_SECONDS)
        federation.run_command("--profile", work / "later-admin", "site", "create-admin", "--config", config_path)
        result = federation.run_command("--profile", work / "later-admin", "status", check=False)
        check_promise(
            result.returncode == 0,
            f"with every disk mounted, the gateway has the replaced authority: {result.stderr!r}; {federation.read_log(f'{SITE}-store').splitlines()[-1]}")


run_reproduction(run_scenario)
