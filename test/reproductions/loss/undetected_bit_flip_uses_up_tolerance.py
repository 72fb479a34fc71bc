"""B20, B21, P132: a file whose stripe has the full margin in `status` survives the loss of two sites and a disk.

Trigger: one bit of a fragment has flipped, and no read, `fsck` or scrub has found it. With --control, no bit flips.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

DETECTION_TIMEOUT_SECONDS = 10


def run_scenario() -> None:
    with start_federation() as federation:
        content = os.urandom(3_000_000)
        federation.run_command("publish", federation.write_files("survey", {"a": content}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
        site, *lost_sites = sorted({fragment["site"] for fragment in stripe["fragments"]})[-3:]
        flipped_id, wiped_id, _ = (fragment["disk"] for fragment in stripe["fragments"] if fragment["site"] == site)
        disk_path = next(Path(disk["path"]) for disk in federation.sites[site]["disks"] if disk["id"] == flipped_id)
        fragment_path = disk_path / "fragments" / "0" / str(stripe["id"])
        intact_content = fragment_path.read_bytes()
        if not IS_CONTROL:
            with fragment_path.open("r+b") as fragment_file:
                os.pwrite(fragment_file.fileno(), bytes([intact_content[100_000] ^ 1]), 100_000)
        wait_until(lambda: fragment_path.read_bytes() == intact_content, DETECTION_TIMEOUT_SECONDS)
        stripes = federation.run_json("status", site="site01", role="admin")["stripes"]
        if stripes["degraded"] and not IS_CONTROL:
            return

        federation.inject_fault("kill", "site01-agent")
        for lost_site in lost_sites:
            federation.inject_fault("destroy", lost_site)
        federation.inject_fault("wipe-disk", site, wiped_id)
        result = federation.run_command("cat", "survey:a", "--source", "durable", "--timeout", "20s", site="site01", check=False)
        check_promise(
            result.stdout == content,
            f"status showed by_margin {stripes['by_margin']}, and cat exited with code {result.returncode}: {result.stderr[-250:]!r}")


run_reproduction(run_scenario)
