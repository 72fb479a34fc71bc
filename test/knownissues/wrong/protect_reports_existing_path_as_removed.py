"""Promise (docs/promises.md: a read error never becomes a deletion): `protect` exits 3 only for a PATH that is absent.

Kind: wrong (`protect NAME:PATH` exits 3 with "does not exist, or is excluded; the new snapshot records its removal", although PATH exists
and that snapshot has saved it).

Trigger: the agent's state disks are intermittently out of inodes, so that its stat cache fails and is replaced between a scan and its staging.
With --control the disks have room. Needs root, and depends on timing.

Cause: `stageScan` (internal/server/agent/protectjob/snapshot.go:295) takes a nil result of `FindRecord` for absence, but that is also the
result for a failed cache and for its empty replacement (by reading). Fix to try: take the absence from the scan itself.
"""
import concurrent.futures
import os
import random
import shutil
import subprocess
import time

from _core import get_error_text, try_command
from _stores import enter_mount_namespace, mount_tmpfs, unmount_all
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, COLLECTION_COUNT, DURATION_SECONDS = "site01", 6, 40


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 20\nindex_shards = 1") as federation:
        names = [f"survey{index}" for index in range(COLLECTION_COUNT)]
        failures: list[str] = []
        exit_codes: list[int] = []
        for name in names:
            federation.run_command("publish", federation.write_files(name, {"README": b"survey"}), "--name", name, site=OWNER_SITE)
        federation.inject_fault("kill", f"{OWNER_SITE}-agent")
        paths = sorted(federation.get_site_directory(OWNER_SITE).glob("metadata?/agent"))

        def repeat_protects(name: str) -> None:
            while time.monotonic() < deadline and not failures:
                directory_name = f"d{time.monotonic_ns()}"
                federation.write_files(name, {f"{directory_name}/data": os.urandom(1000)})
                result = try_command(federation, "protect", f"{name}:{directory_name}", site=OWNER_SITE, timeout="5s")
                exit_codes.append(result.returncode)
                if result.returncode == 3:
                    failures.append(f"{result.stdout.decode().strip()}; {get_error_text(result)}")

        try:
            for path in paths:
                copy_path = path.rename(path.with_suffix(".copy"))
                mount_tmpfs(path, 1 << 30)
                subprocess.run(["cp", "-a", f"{copy_path}/.", path], check=True)
                shutil.rmtree(copy_path)
                usage = os.statvfs(path)
                if not IS_CONTROL:
                    subprocess.run(["mount", "-o", f"remount,nr_inodes={usage.f_files - usage.f_ffree}", path], check=True)
            federation.inject_fault("start", f"{OWNER_SITE}-agent")
            deadline = time.monotonic() + (15 if IS_CONTROL else DURATION_SECONDS)
            with concurrent.futures.ThreadPoolExecutor(COLLECTION_COUNT) as pool:
                tasks = [pool.submit(repeat_protects, name) for name in names]
                # Other programs free and take inodes.
                for step_index in range(10000):
                    if IS_CONTROL or concurrent.futures.wait(tasks, random.uniform(0.02, 0.3)).not_done == set():
                        break
                    for path in paths:
                        usage = os.statvfs(path)
                        subprocess.run(["mount", "-o", f"remount,nr_inodes={usage.f_files - usage.f_ffree + step_index % 2 * 100}", path], capture_output=True)
        finally:
            unmount_all(federation.work_directory)
        print("exit codes", {code: exit_codes.count(code) for code in set(exit_codes)}, "failed caches", federation.read_log(f"{OWNER_SITE}-agent").count("level=ERROR"))
        check_promise(not failures, f"the directory exists, but protect exited 3: {failures[:1]}")


enter_mount_namespace()
run_reproduction(run_scenario)
