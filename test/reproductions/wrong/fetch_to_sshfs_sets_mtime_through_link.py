"""P53: a fetch changes nothing outside its output directory or through a symbolic link.

The output directory is on sshfs, whose server follows a link when it sets times. The collection has a dangling link
and a link to a file outside. With --control the output directory is on the local file system.
It needs Debian's sshfs and openssh-sftp-server, which it connects by a socket pair, and runs in a private mount namespace.
"""
import os
import socket
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

FILE_MTIME_SECONDS, LINK_MTIME_SECONDS = 1_700_000_000, 1_000_000_000


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"README": b"survey"})
        outside_path = federation.work_directory / "reference"
        outside_path.write_bytes(b"reference")
        os.utime(outside_path, (FILE_MTIME_SECONDS, FILE_MTIME_SECONDS))
        (root / "reference").symlink_to(outside_path)
        os.utime(root / "reference", (LINK_MTIME_SECONDS, LINK_MTIME_SECONDS), follow_symlinks=False)
        (root / "dangling").symlink_to("absent")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        mount_point, remote_directory = federation.create_output_directory(), federation.create_output_directory()
        processes: list[subprocess.Popen[bytes]] = []
        try:
            if not IS_CONTROL:
                commands = [["/usr/lib/openssh/sftp-server"], ["sshfs", "-f", "-o", "passive", f":{remote_directory}", str(mount_point)]]
                for command, endpoint in zip(commands, socket.socketpair()):
                    processes.append(subprocess.Popen(command, stdin=endpoint.fileno(), stdout=endpoint.fileno()))
                if not wait_until(mount_point.is_mount, 20):
                    raise RuntimeError("sshfs did not mount within 20 s")
            fetch = federation.run_command("fetch", "survey:", mount_point / "output", site="site01", check=IS_CONTROL)
        finally:
            if processes:
                subprocess.run(["umount", "--lazy", mount_point])
            for process in processes:
                process.kill()
                process.wait()
        mtime_seconds = outside_path.stat().st_mtime
        check_promise(
            mtime_seconds == FILE_MTIME_SECONDS and fetch.returncode == 0,
            f"the file outside has mtime {mtime_seconds:.0f}, expected {FILE_MTIME_SECONDS}; fetch exited {fetch.returncode} with {fetch.stderr!r}",
        )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
