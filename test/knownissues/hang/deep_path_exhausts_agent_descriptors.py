"""Expected: every path of up to 8,192 bytes is indexed.

Kind: other

Trigger: a recursive copy has left 1,000 nested directories, 5,000 bytes in all, with 8,192 files in the last. `publish` exits 1 with "too many
open files" for 80 to 900 of them. The script limits the agent to 8,192 descriptors; it also fails with 20,000 on 32 CPUs, and the need is
depth x CPUs. A single file at depth 4,000 took 307 s and failed alike. With --control the path is as long, but has 20 components.

Cause: agent/dataset/directory_linux.go, openByComponent is recursive and closes each ancestor with `defer`, so one open of a path of 4,096
bytes or more holds a descriptor for every component, in each of the scan's workers. Fix: close each ancestor once its child is open, and
open pieces of under 4,096 bytes with openat2.
"""
import os
import resource
import subprocess

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

DEPTH, DIRECTORY_NAME = (20, "c" * 249) if IS_CONTROL else (1000, "copy")
FILE_COUNT, DESCRIPTOR_LIMIT = 8192, 8192
SITE = "site01"


def create_tree(root: os.PathLike[str]) -> None:
    descriptor = os.open(root, os.O_RDONLY)
    for _ in range(DEPTH):
        os.mkdir(DIRECTORY_NAME, dir_fd=descriptor)
        child = os.open(DIRECTORY_NAME, os.O_RDONLY, dir_fd=descriptor)
        os.close(descriptor)
        descriptor = child
    for number in range(FILE_COUNT):
        os.close(os.open(str(number), os.O_WRONLY | os.O_CREAT, dir_fd=descriptor))
    os.close(descriptor)


def run_scenario() -> None:
    with start_federation(site_count=1) as federation:
        process_id = next(process["pid"] for process in federation.sites[SITE]["processes"] if process["role"] == "agent")
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
        root = federation.write_files("nested", {"README": b"readme"})
        try:
            create_tree(root)
            result = federation.run_command("publish", root, "--name", "nested", site=SITE, check=False, timeout_seconds=200)
        finally:
            federation.inject_fault("kill", f"{SITE}-agent")
            subprocess.run(["rm", "-rf", root], check=True)  # shutil.rmtree exceeds Python's recursion limit.
        reasons = {line.rsplit(b'": ', 1)[-1] for line in result.stderr.splitlines() if b'": ' in line}
        check_promise(result.returncode == 0, f"publish exited with code {result.returncode}: {reasons}, {result.stderr[-40:]!r}")


run_reproduction(run_scenario)
