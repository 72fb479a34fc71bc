"""P27, P66, P158: after a `protect` has timed out on a hung mount, other paths can be protected and the mount excluded.

One directory of the collection is a FUSE mount whose server never answers. With --control no `protect` of the whole
collection precedes the other commands. The script runs in a private mount namespace.
"""
import ctypes
import os
import subprocess
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"results/a.csv": b"a", "remote/frame": b"frame"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        descriptor = os.open("/dev/fuse", os.O_RDWR)
        mount_options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
        if ctypes.CDLL(None).mount(b"remote", bytes(root / "remote"), b"fuse", 0, mount_options):
            raise RuntimeError("the FUSE mount failed")
        try:
            if not IS_CONTROL:
                federation.run_command("protect", "survey:", "--timeout", "5s", site="site01", check=False)
            protection = federation.run_command("protect", "survey:results", "--timeout", "20s", site="site01", check=False)
            subprocess.run(["umount", "--lazy", "--no-canonicalize", root / "remote"], check=True)
            publication = federation.run_command(
                "publish", root, "--name", "survey", "--exclude", "/remote", "--timeout", "20s", site="site01", check=False
            )
        finally:
            os.close(descriptor)
        check_promise(
            protection.returncode == 0 and publication.returncode == 0,
            f"protect of another path exited {protection.returncode}, and after the unmount publish exited "
            f"{publication.returncode} with {publication.stderr!r}",
        )


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
