"""P60, P59, P23: a scan detects a write through `mmap`, so `publish` and `protect` have every earlier write.

The collection is on overlayfs, as in a container. A program maps a file, closes its descriptor, and writes to one page
before and after a `protect`. With --control it keeps the descriptor open. The script needs root, and runs in a private mount namespace.
"""
import ctypes
import mmap
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

FILE_SIZE = 4096
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.data_directory / "survey"
        # The layers have their own file system, so that no other process's syncfs writes the page back.
        image_path, layer_directory = federation.work_directory / "layers.img", federation.work_directory / "layers"
        layer_directory.mkdir()
        subprocess.run(["mkfs.ext4", "-q", image_path, "32M"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image_path, layer_directory], check=True)
        layers = {name: layer_directory / name for name in ("lowerdir", "upperdir", "workdir")}
        for directory in (root, *layers.values()):
            directory.mkdir()
        mount_options = ",".join(f"{name}={path}" for name, path in layers.items())
        subprocess.run(["mount", "-t", "overlay", "-o", mount_options, "overlay", root], check=True)
        try:
            (root / "a").write_bytes(bytes(FILE_SIZE))
            descriptor = os.open(root / "a", os.O_RDWR)
            address = ctypes.c_void_p(LIBC.mmap(None, FILE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
            if not IS_CONTROL:
                os.close(descriptor)
            ctypes.memmove(address, b"first", 5)
            federation.run_command("publish", root, "--name", "survey", site="site01")
            federation.run_command("protect", "survey:", site="site01")
            ctypes.memmove(address, b"final", 5)
            LIBC.munmap(address, FILE_SIZE)
            with open(root / "a", "rb") as file:
                os.fsync(file.fileno())
            time.sleep(4)  # P61: the index follows a change within 3 s.
            federation.run_command("publish", root, "--name", "survey", site="site01")
            snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]
            saved = federation.run_command("cat", "survey:a", "--snapshot", snapshot_id, "--source", "durable", site="site01").stdout
            current = (root / "a").read_bytes()
            check_promise(saved == current, f"publish and protect exited 0, but snapshot {snapshot_id} has {saved[:5]!r} and the file has {current[:5]!r}")
        finally:
            subprocess.run(["umount", "--lazy", root, layer_directory])


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
