"""Expected: `audit` exits 5 only if records are lost or damaged, and the torn record of a read that was never served needs no
recovery. Here one power loss makes `audit` exit 5 permanently, for every name in the federation, with "segment ... is lost, damaged
or archived: record N has size 0", although every served read is listed. Owners can no longer tell a complete log from a real loss.

Kind: wrong

Trigger: a core loses power between the write of an audit record and the end of its fsync, after another file's fsync, such as the
Raft log's, has committed the ext4 journal. The default data=ordered then keeps the new size of a file that grew within its last
block, with zeros for the data. One of the two disks suffices. strace delays the fsync, as a busy disk would. With --control the journal
is not committed in between. Needs root, loop devices, strace, and FEDSTORE_SOURCE for test/powerloss.

Cause: readRecords (internal/base/mirrorlog/record.go) accepts only a short last record as torn, and treats a size of 0 as damage.
ReadFile ignores the other disk's intact copy because it is shorter, and ExtendCopies then appends the zeros to it. Fix to try: treat
an invalid tail as torn if the records before it reach the size that the inventory and the witnesses require.
"""
import contextlib
import os
import random
import shutil
import subprocess

from _runbooks import enter_mount_namespace, require, run_until_success
from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation, wait_until

from volumes import Volume

SITE = "site01"


def move_to_volumes(federation: Federation, stack: contextlib.ExitStack) -> list[Volume]:
    federation.run_command("sim", "down", "--dir", federation.sim_directory)
    volumes = []
    for name in ("metadata1", "metadata2"):
        path = federation.get_site_directory(SITE) / name
        copy_path = path.rename(path.with_name(f"{name}.copy"))
        volumes.append(Volume(federation.work_directory / f"{name}.img", path, "ext4"))
        stack.callback(volumes[-1].delete_image)
        volumes[-1].mount_image()
        subprocess.run(["cp", "-a", f"{copy_path}/.", path], check=True)
        shutil.rmtree(copy_path)
        volumes[-1].emulate_writeback("everything", random.Random(0))
    stack.callback(federation.run_command, "sim", "down", "--dir", federation.sim_directory, check=False)
    federation.run_command("sim", "up", "--dir", federation.sim_directory)
    return volumes


def cut_power_before_audit_sync(federation: Federation, volumes: list[Volume]) -> None:
    segments = [max((volume.mount_point / "core" / "audit").iterdir()) for volume in volumes]
    sizes = [segment.stat().st_size for segment in segments]
    process_id = next(process["pid"] for process in federation.get_sites()[SITE]["processes"] if process["role"] == "core")
    command = ["strace", "-f", "-o", os.devnull, "-p", str(process_id), "-e", "trace=fsync", "-e", "inject=fsync:delay_enter=60s"]
    with subprocess.Popen([*command, *(f"-P{segment}" for segment in segments)], stderr=subprocess.PIPE) as tracer:
        try:
            require(tracer.stderr and b"attached" in tracer.stderr.readline(), "strace did not attach")
            with federation.start_command("cat", "survey:data.csv", site=SITE) as reader:
                has_grown = wait_until(lambda: all(path.stat().st_size > size for path, size in zip(segments, sizes)), 20, 0.01)
                reader.kill()
            require(has_grown, f"the core of {SITE} wrote no audit record")
            if not IS_CONTROL:
                volumes[0].emulate_writeback("metadata", random.Random(0))
            for volume in volumes:
                volume.discard_unsynced_writes()
        finally:
            tracer.kill()
    federation.inject_fault("kill", SITE)
    for volume in volumes:
        volume.unmount_image()
        volume.mount_image()
    federation.inject_fault("start", SITE)


def run_scenario() -> None:
    with start_federation(site_count=3) as federation, contextlib.ExitStack() as stack:
        volumes = move_to_volumes(federation, stack)
        federation.run_command("publish", federation.write_files("survey", {"data.csv": b"1,2\n"}), "--name", "survey", site=SITE)
        federation.run_command("publish", federation.write_files("other", {"notes": b"3\n"}), "--name", "other", site="site02")
        federation.run_command("cat", "survey:data.csv", site=SITE)
        run_until_success(federation, "audit", "other", site="site02")
        cut_power_before_audit_sync(federation, volumes)
        run_until_success(federation, "cat", "survey:data.csv", site=SITE)
        results = []

        def is_audit_complete() -> bool:
            results.append(federation.run_command("audit", "other", site="site02", check=False))
            return results[-1].returncode == 0

        wait_until(is_audit_complete, 30, 1)
        require(results[-1].returncode in (0, 5), f"audit failed: {results[-1].stderr!r}")
        check_promise(results[-1].returncode == 0, f"the audit of an unrelated collection exits 5: {results[-1].stderr.decode().strip()}")


enter_mount_namespace()
run_reproduction(run_scenario)
