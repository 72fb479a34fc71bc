"""P145, P8: a disk that starts to hang during a rebuild costs only itself.

A disk fails, and its site has two spare disks. Trigger: one of them answers the rebuild's first call, and then blocks
the next one and its probes, through FIFOs. With --control, only its probes block.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

# The store needs up to 42 s to notice the hung disk.
REPAIR_TIMEOUT_SECONDS = 120


def unblock_reader(fifo_path: Path) -> bool:
    try:
        os.close(os.open(fifo_path, os.O_WRONLY | os.O_NONBLOCK))
    except OSError:
        return False
    return True


def run_scenario() -> None:
    with start_federation() as federation:
        def list_group_disk_ids() -> list[str]:
            fragments = federation.list_rows("stripe", "list", site=site, role="admin")[0]["fragments"]
            return [fragment["disk"] for fragment in fragments if fragment["site"] == site]

        root = federation.write_files("survey", {"a": os.urandom(1_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
        site = stripe["fragments"][0]["site"]
        used_ids = list_group_disk_ids()
        disks = federation.list_rows("disk", "list", site=site, role="admin")
        hung_path, _ = (Path(disk["path"]) for disk in disks if disk["id"] not in used_ids)
        fragment_path = hung_path / "fragments" / "0" / str(stripe["id"])
        if not IS_CONTROL:
            fragment_path.parent.mkdir(exist_ok=True)
            os.mkfifo(fragment_path)
        federation.inject_fault("wipe-disk", site, used_ids[0])
        assert IS_CONTROL or wait_until(lambda: unblock_reader(fragment_path), 60), "the rebuild has not started"
        os.mkfifo(hung_path / "fifo")
        (hung_path / "fifo").rename(hung_path / "fedstore-probe")
        is_repaired = wait_until(lambda: used_ids[0] not in list_group_disk_ids(), REPAIR_TIMEOUT_SECONDS, 2)
        failures = [line for line in federation.read_log(f"{site}-store").splitlines() if "repair failed" in line]
        check_promise(is_repaired, f"the failed disk was not rebuilt; {len(failures)} repairs failed: {failures[-1:]}")


run_reproduction(run_scenario)
