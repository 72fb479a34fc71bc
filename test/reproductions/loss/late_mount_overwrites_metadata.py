"""G1, G3, P106: cores that start before their metadata disks are mounted destroy nothing on them.

Five sites save a file, and lose power. Trigger: their nodes start while both metadata mount points are empty, and the
disks are then mounted, 3 s apart. With --control, they are mounted before the start. With --stop-first, the nodes are
stopped before the mounts. Everything then restarts. The script needs root or user namespaces.
"""
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER = "site01"
METADATA_NAMES = ["metadata1", "metadata2"]
MOUNT_INTERVAL_SECONDS = 3
AFFECTED_SITE_COUNT = int(os.environ.get("AFFECTED_SITE_COUNT", "5"))


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        sites, work = list(federation.sites)[:AFFECTED_SITE_COUNT], federation.work_directory
        disks = {work / f"{site}-{name}": federation.get_site_directory(site) / name for site in sites for name in METADATA_NAMES}

        def apply_to_nodes(action: str) -> None:
            for process in (f"{site}-{role}" for site in sites for role in ("core", "gateway", "store")):
                federation.run_command("sim", "fault", "--dir", federation.sim_directory, action, process, check=False)

        def count_disks_with_collection() -> int:
            return sum(any(b"confirmed-survey" in path.read_bytes() for path in disk.glob("core/raft/*/*") if path.is_file()) for disk in disks)

        content = os.urandom(1 << 20)
        root = federation.write_files("survey", {"file": content})
        federation.run_command("publish", root, "--name", "confirmed-survey", site=OWNER)
        federation.run_command("protect", "confirmed-survey:", site=OWNER)
        for site in sites:
            federation.inject_fault("pause", site)
        for site in sites:
            federation.inject_fault("kill", site)
        for disk, mount_point in disks.items():
            mount_point.rename(disk)
            mount_point.mkdir()
        initial_count = count_disks_with_collection()
        try:
            if not IS_CONTROL:
                apply_to_nodes("start")
                time.sleep(10)
            if "--stop-first" in sys.argv:
                apply_to_nodes("kill")
            for name in METADATA_NAMES:
                for site in sites:
                    subprocess.run(["mount", "--bind", work / f"{site}-{name}", disks[work / f"{site}-{name}"]], check=True)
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
            for mount_point in disks.values():
                subprocess.run(["umount", "--lazy", mount_point], check=False)


if "--in-namespace" not in sys.argv:
    namespace_flags = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
    os.execvp("unshare", ["unshare", *namespace_flags, sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
