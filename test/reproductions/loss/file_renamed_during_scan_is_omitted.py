"""P26, P23, P157: `protect` saves a file that its scan has found, or records it as missing and fails.

incoming/result.csv is complete before `protect` starts. While the scan hashes a large file before it, a job moves it to
done/, within the protected path. The scan has listed both directories by then.
The control moves the file before `protect` starts.
"""
import contextlib
import os
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

LARGE_FILE_SIZE = 16 << 30  # It is sparse.


def has_open_file(process_id: int, path: Path) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(descriptor.readlink() == path for descriptor in Path(f"/proc/{process_id}/fd").iterdir())
    return False


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"done/README": b"text"})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        agent_id = next(process["pid"] for process in federation.sites["site01"]["processes"] if process["name"].endswith("agent"))
        federation.write_files("survey", {"incoming/large.raw": b"header", "incoming/result.csv": os.urandom(1000)})
        large_path, source, destination = root / "incoming/large.raw", root / "incoming/result.csv", root / "done/result.csv"
        os.truncate(large_path, LARGE_FILE_SIZE)
        if IS_CONTROL:
            source.rename(destination)
        with federation.start_command("protect", "survey:", site="site01") as protect:
            if not IS_CONTROL:
                assert wait_until(lambda: has_open_file(agent_id, large_path), 60, 0.01)
                time.sleep(0.2)
                source.rename(destination)
            stdout, stderr = protect.communicate(timeout=300)
        snapshot = federation.list_rows("snapshot", "list", "survey", site="site01")[-1]
        paths = [row["path"] for row in federation.list_rows("ls", "-r", "survey:", "--snapshot", snapshot["id"], site="site01")]
        check_promise(
            protect.returncode != 0 or any(path.endswith("result.csv") for path in paths),
            f"protect exited with code 0 ({stdout!r}, stderr {stderr!r}), and its snapshot has complete={snapshot['complete']}, "
            f"but result.csv under neither name: {paths}",
        )


run_reproduction(run_scenario)
