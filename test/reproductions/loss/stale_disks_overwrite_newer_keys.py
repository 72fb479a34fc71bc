"""G2, P147: metadata disks that return from a file-system backup do not replace the newer keys on the fragment disks.

The site installs a new authority, and its two metadata disks then return to a backup from before that. Trigger: the nodes
start once before the fragment disks are mounted. With --control, they start with all disks.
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

        def start_nodes() -> None:
            for role in ("core", "gateway", "store"):
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, "start", f"{SITE}-{role}", check=False)

        time.sleep(SEALING_DELAY_SECONDS)
        federation.inject_fault("kill", SITE)
        for name in METADATA_NAMES:
            shutil.copytree(directory / name, work / f"backup-{name}")
        start_nodes()
        request_id = federation.run_json("site", "replace-authority", "--config", config_path)["request_id"]
        for site in ("site01", "site03"):
            federation.run_command("site", "approve", request_id, site=site, role="admin")
        federation.inject_fault("kill", SITE)
        federation.run_command("--profile", profile, "site", "replace-authority", "--config", config_path, "--install")
        start_nodes()
        time.sleep(SEALING_DELAY_SECONDS)

        federation.inject_fault("kill", SITE)
        for name in METADATA_NAMES:
            shutil.rmtree(directory / name)
            (work / f"backup-{name}").rename(directory / name)
        if not IS_CONTROL:
            for name in FRAGMENT_NAMES:
                (directory / name).rename(work / name)
                (directory / name).mkdir()
            start_nodes()
            time.sleep(SEALING_DELAY_SECONDS)
            federation.inject_fault("kill", SITE)
            for name in FRAGMENT_NAMES:
                shutil.rmtree(directory / name)
                (work / name).rename(directory / name)
        start_nodes()
        time.sleep(SEALING_DELAY_SECONDS)
        federation.run_command("--profile", work / "later-admin", "site", "create-admin", "--config", config_path)
        result = federation.run_command("--profile", work / "later-admin", "status", check=False)
        check_promise(
            result.returncode == 0,
            f"with every disk mounted, the gateway has the replaced authority: {result.stderr!r}; {federation.read_log(f'{SITE}-store').splitlines()[-1]}")


run_reproduction(run_scenario)
