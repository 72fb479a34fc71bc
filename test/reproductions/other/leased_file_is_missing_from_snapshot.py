"""P65, P23: a file that every other program can read is indexed and saved.

Another process holds a write lease on a file, as a file server does for a client that has cached it, and releases it
as soon as the kernel asks. With --control the lease is released before `protect`.
"""
import fcntl
import os
import signal

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"README": b"survey"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        descriptor = os.open(root / "table", os.O_RDWR | os.O_CREAT, 0o644)
        os.write(descriptor, b"table")

        def release_lease(*_: object) -> None:
            fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)

        signal.signal(signal.SIGIO, release_lease)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        if IS_CONTROL:
            release_lease()
        protection = federation.run_command("protect", "survey:", site="site01", check=False)
        snapshot = federation.list_rows("snapshot", "list", "survey", site="site01")[-1]
        check_promise(snapshot["complete"], f"the snapshot is incomplete; protect exited {protection.returncode} with {protection.stderr!r}")


run_reproduction(run_scenario)
