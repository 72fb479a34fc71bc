"""P86: `audit` exits 0 only with all changes of a name.

The metadata disks of site01 are tmpfs mounts of 400 MiB in a private mount namespace. A `protect` cancels a release.
Trigger: both disks have 85 MiB free, which is below the reserve of 100 MiB. With --control they have 150 MiB free.
"""
import os
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

FREE_BYTES = (150 if IS_CONTROL else 85) << 20


def run_scenario() -> None:
    with start_federation(5) as federation:
        disk_paths = [federation.get_site_directory("site01") / name for name in ("metadata1", "metadata2")]
        federation.inject_fault("kill", "site01")
        try:
            for disk_path in disk_paths:
                original_path = disk_path.rename(disk_path.with_suffix(".original"))
                disk_path.mkdir()
                subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk_path], check=True)
                subprocess.run(["cp", "-a", f"{original_path}/.", disk_path], check=True)
            federation.inject_fault("start", "site01")
            files = {name: os.urandom(100_000) for name in ("released", "original")}
            federation.run_command("publish", federation.write_files("survey", files), "--name", "survey", site="site01")
            federation.run_command("protect", "survey:", site="site01")
            federation.run_command("unprotect", "survey:released", site="site01")
            for disk_path in disk_paths:
                usage = os.statvfs(disk_path)
                with open(disk_path / "other-data", "wb") as file:
                    os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize - FREE_BYTES)
            federation.inject_fault("kill", "site01-agent")  # A restarted agent calls its own site's core first.
            federation.inject_fault("start", "site01-agent")
            federation.run_command("protect", "survey:released", site="site01", timeout_seconds=60)
            entry = federation.run_json("stat", "survey:released", site="site01")
            assert entry["durable"] and "delete_after" not in entry, f"the release is not cancelled: {entry}"
            actions = [record["action"] for record in federation.list_rows("audit", "survey", site="site01")]
            check_promise(actions[-1] != "unprotect", f"the release is cancelled, but the audit actions are {actions}")
        finally:
            subprocess.run(["umount", "--lazy", *disk_paths], check=False)


if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv], {**os.environ, "HAS_MOUNT_NAMESPACE": "1"})
run_reproduction(run_scenario)
