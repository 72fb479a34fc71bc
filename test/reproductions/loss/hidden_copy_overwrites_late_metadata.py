"""G1, G3, P106, P147: cores that start before their metadata disks are mounted destroy nothing on them.

Five sites replace a metadata disk by the runbook, save a file, and lose power. Their nodes start before the metadata
disks are mounted. Trigger: during the replacement, the mount point was bare until the core had rebuilt its mirror there.
With --control, the new disk was mounted at once. The script needs root or user namespaces.
"""
import os
import subprocess
import sys
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER = "site01"
METADATA_NAMES = ["metadata1", "metadata2"]
MOUNT_INTERVAL_SECONDS = 6
AFFECTED_SITE_COUNT = 5


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        sites, work = list(federation.sites)[:AFFECTED_SITE_COUNT], federation.work_directory
        disks = {federation.get_site_directory(site) / name: work / f"{site}-{name}" for site in sites for name in METADATA_NAMES}

        def apply_to_nodes(action: str) -> None:
            for process in (f"{site}-{role}" for site in sites for role in ("core", "gateway", "store")):
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, action, process, check=False)

        def mount_disk(mount_point: Path) -> None:
            subprocess.run(["mount", "--bind", disks[mount_point], mount_point], check=True)

        def unmount_disk(mount_point: Path) -> None:
            subprocess.run(["umount", "--lazy", mount_point], check=False)

        def count_disks_with_collection() -> int:
            return sum(
                any(b"confirmed-survey" in path.read_bytes() for path in disk.glob("core/raft/*/*") if path.is_file())
                for disk in disks.values())

        try:
            apply_to_nodes("kill")
            for mount_point, disk in disks.items():
                mount_point.rename(disk)
                mount_point.mkdir()
                mount_disk(mount_point)
            apply_to_nodes("start")
            federation.run_command("user", "add", "visitor", "--timeout", "90s", site=OWNER, role="admin")

            replaced = [mount_point for mount_point in disks if mount_point.name == "metadata2"]
            for mount_point in replaced:
                disks[mount_point] = disks[mount_point].with_suffix(".new")
                disks[mount_point].mkdir()
                unmount_disk(mount_point)
                if IS_CONTROL:
                    mount_disk(mount_point)

            def wait_for_mirrors() -> None:
                assert wait_until(lambda: all((path / "core/raft/MIRROR").exists() for path in replaced), 90), "no rebuild in 90 s"

            wait_for_mirrors()
            if not IS_CONTROL:
                for mount_point in replaced:
                    mount_disk(mount_point)
                wait_for_mirrors()

            content = os.urandom(1 << 20)
            root = federation.write_files("survey", {"file": content})
            federation.run_command("publish", root, "--name", "confirmed-survey", site=OWNER)
            federation.run_command("protect", "confirmed-survey:", site=OWNER)
            for action in ("pause", "kill"):
                for site in sites:
                    federation.inject_fault(action, site)
            for mount_point in disks:
                unmount_disk(mount_point)
            initial_count = count_disks_with_collection()
            apply_to_nodes("start")
            time.sleep(10)
            for name in METADATA_NAMES:
                for site in sites:
                    mount_disk(federation.get_site_directory(site) / name)
                time.sleep(MOUNT_INTERVAL_SECONDS)
            apply_to_nodes("kill")
            final_count = count_disks_with_collection()
            apply_to_nodes("start")
            arguments = ["cat", "confirmed-survey:file", "--source", "durable", "--timeout", "30s"]
            if federation.run_command(*arguments, site=OWNER, check=False).stdout == content:
                return
            recoveries = [federation.run_command("core", "recover", "--timeout", "3s", site=site, role="admin", check=False) for site in sites]
            result = federation.run_command(*arguments, site=OWNER, check=False)
            check_promise(
                result.stdout == content,
                f"{final_count} of {initial_count} metadata disks still have the collection; core recover exited with "
                f"{[recovery.returncode for recovery in recoveries]}, and cat with {result.returncode}: {result.stderr!r}")
        finally:
            apply_to_nodes("kill")
            for mount_point in disks:
                unmount_disk(mount_point)


if "--in-namespace" not in sys.argv:
    namespace_flags = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvp("unshare", ["unshare", *namespace_flags, sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
