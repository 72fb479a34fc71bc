"""P26, P157: an unreadable entry fails alone, and `protect` saves the other files.

Another user mounts FUSE without allow_other, as sshfs and rclone do, on an indexed directory. Its stat then fails
with EACCES. With --control the mount is the agent's user's and its server has exited, so its stat fails with ENOTCONN.
The script needs root.
"""
import ctypes
import os
import subprocess
import sys

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"README": b"survey", "results/a.csv": b"a"})
        (root / "remote").mkdir()
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        descriptor, user_id = os.open("/dev/fuse", os.O_RDWR), 0 if IS_CONTROL else 4243
        mount_options = f"fd={descriptor},rootmode=40000,user_id={user_id},group_id={user_id}".encode()
        if ctypes.CDLL(None).mount(b"remote", bytes(root / "remote"), b"fuse", 0, mount_options):
            raise RuntimeError("the FUSE mount failed")
        os.close(descriptor)
        try:
            (root / "results/b.csv").write_bytes(b"b")
            protection = federation.run_command("protect", "survey:", site="site01", check=False)
        finally:
            subprocess.run(["umount", "--lazy", root / "remote"], check=True)
        snapshot = federation.list_rows("snapshot", "list", "survey", site="site01")[-1]
        output_directory = federation.create_output_directory()
        federation.run_command("fetch", "survey:", output_directory, "--snapshot", snapshot["id"], site="site01", check=False)
        check_promise(
            hash_tree(output_directory) == hash_tree(root),
            f"snapshot {snapshot['id']} restores {sorted(hash_tree(output_directory))}, expected {sorted(hash_tree(root))}; "
            f"protect printed {protection.stderr!r}",
        )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
