"""G2, G1, P104: a site that returns from an image keeps its keys, and catches up.

An image has all disks and the configuration of a site. `disk add` follows, and then the site returns to the image, which
lacks that disk. Trigger: the operator adds the disk again as it is. With --control, the operator erases it first.
With --keep-config, only the disks return to the image, so no second `disk add` is needed.
The site's nodes then restart, at last without that disk.
"""
import shutil
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site02"
KEEPS_CONFIG = "--keep-config" in sys.argv
# This exceeds two of a node's checks of its sealing key.
SEALING_DELAY_SECONDS = 12


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        directory, image_directory = federation.get_site_directory(SITE), federation.work_directory / "image"
        added_path = federation.work_directory / "added-disk"

        def add_disk() -> None:
            federation.run_command("disk", "add", added_path, "--config", directory / "config/store.toml", site=SITE, role="admin")
            time.sleep(SEALING_DELAY_SECONDS)

        def list_sealed_roles() -> list[str]:
            federation.inject_fault("kill", SITE)
            federation.inject_fault("start", SITE)
            time.sleep(5)
            roles = ("core", "gateway", "store")
            return [role for role in roles if "it is sealed" in federation.read_log(f"{SITE}-{role}").splitlines()[-1]]

        time.sleep(SEALING_DELAY_SECONDS)
        federation.inject_fault("kill", SITE)
        shutil.copytree(directory, image_directory, ignore=shutil.ignore_patterns(*["config"] * KEEPS_CONFIG))
        federation.inject_fault("start", SITE)
        added_path.mkdir()
        add_disk()

        federation.inject_fault("kill", SITE)
        for path in image_directory.iterdir():
            if path.is_dir():
                shutil.rmtree(directory / path.name)
                path.rename(directory / path.name)
        if IS_CONTROL:
            shutil.rmtree(added_path)
            added_path.mkdir()
        if not KEEPS_CONFIG:
            federation.inject_fault("start", SITE)
            assert wait_until(lambda: federation.run_command("status", site=SITE, role="admin", check=False).returncode == 0, 60)
            time.sleep(SEALING_DELAY_SECONDS)
            add_disk()
            print(federation.run_command("status", site=SITE, role="admin", check=False).stdout.decode())

        failed_roles = list_sealed_roles()
        added_path.rename(federation.work_directory / "detached-disk")
        check_promise(
            not failed_roles,
            f"{failed_roles} exit with 'it is sealed' although every disk is mounted, and {list_sealed_roles()} still do without the added disk")


run_reproduction(run_scenario)
