"""P32, P30: `protect PROJECT:PATH` cancels a release, also if it cannot read a symbolic link in PATH.

The agent has lost its stat cache, so it lacks the text of the pinned link. Trigger: the link's directory is a FUSE mount
whose server never answers. With --control it is only empty. The script runs in a private mount namespace.
"""
import ctypes
import os
import sys

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from stat_cache import delete_stat_cache


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nretention_period = "15s"') as federation:
        root = federation.write_files("survey", {"data/table": b"version 1"})
        (root / "data/latest").symlink_to("table")
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:data", site="site01")
        federation.run_command("protect", "study:", site="site01")
        (root / "data/latest").unlink()
        (root / "data/table").unlink()
        delete_stat_cache(federation, "site01", "survey")
        federation.run_command("unprotect", "survey:data/table", site="site01")
        descriptor = os.open("/dev/fuse", os.O_RDWR)
        try:
            mount_options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
            if not IS_CONTROL and ctypes.CDLL(None).mount(b"remote", bytes(root / "data"), b"fuse", 0, mount_options):
                raise RuntimeError("the FUSE mount failed")
            protection = federation.run_command("protect", "study:survey/data", "--timeout", "5s", site="site01", check=IS_CONTROL)
        finally:
            os.close(descriptor)
            ctypes.CDLL(None).umount2(bytes(root / "data"), 2)

        def read_item() -> bytes:
            return federation.run_command("cat", "study:survey/data/table", "--source", "durable", site="site01", check=False).stdout

        assert read_item() == b"version 1", "the copy was deleted before the protect"
        check_promise(
            not wait_until(lambda: read_item() != b"version 1", 30, 2),
            f"the copy was readable, but protect exited with code {protection.returncode}, and it was deleted: {protection.stderr!r}")


if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", *["--map-root-user"] * (os.geteuid() != 0), sys.executable, *sys.argv, "--in-namespace"])
run_reproduction(run_scenario)
