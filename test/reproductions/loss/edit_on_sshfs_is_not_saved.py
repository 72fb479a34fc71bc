"""P60, P59, P23: a scan detects a write that keeps size and mtime.

The collection is on sshfs, which reports the mtime as the ctime. A file is edited through the mount, and its mtime is
set back, as by `exiftool -P` or `touch -r`. With --control the collection is on the local file system.
It needs Debian's sshfs and openssh-sftp-server, which it connects by a socket pair, and runs in a private mount namespace.
"""
import os
import socket
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MTIME_SECONDS = 1_700_000_000


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root, remote_directory = federation.data_directory / "survey", federation.work_directory / "remote"
        root.mkdir()
        remote_directory.mkdir()
        processes: list[subprocess.Popen[bytes]] = []
        try:
            if not IS_CONTROL:
                commands = [["/usr/lib/openssh/sftp-server"], ["sshfs", "-f", "-o", "passive", f":{remote_directory}", str(root)]]
                for command, endpoint in zip(commands, socket.socketpair()):
                    processes.append(subprocess.Popen(command, stdin=endpoint.fileno(), stdout=endpoint.fileno()))
                if not wait_until(root.is_mount, 20):
                    raise RuntimeError("sshfs did not mount within 20 s")
            for content in (b"dose=10", b"dose=25"):
                (root / "a").write_bytes(content)
                os.utime(root / "a", (MTIME_SECONDS, MTIME_SECONDS))
                federation.run_command("publish", root, "--name", "survey", site="site01")
                snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]
                saved = federation.run_command("cat", "survey:a", "--snapshot", snapshot_id, "--source", "durable", site="site01").stdout
                check_promise(saved == content, f"publish and protect exited 0, but snapshot {snapshot_id} has {saved!r} and the file has {content!r}")
        finally:
            if processes:
                subprocess.run(["umount", "--lazy", root])
            for process in processes:
                process.kill()
                process.wait()


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
