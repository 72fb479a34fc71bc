"""B20, G1, P8, P132: a failed disk is rebuilt and gives no margin, also if its site has no link to the leader of `durability`.

One link is cut, and a disk at its end fails. A duplicate of a file on that disk is then protected, and the promised failure
follows. With --control, no link is cut.
"""
import os
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

IDLE_SECONDS = 8
DETECTION_TIMEOUT_SECONDS = 15


def run_scenario() -> None:
    with start_federation() as federation:
        time.sleep(12)  # The leaders are rebalanced after a start.
        leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][1]["leader"]
        owner, content = min(set(federation.sites) - {leader}), os.urandom(3000)
        root = federation.write_files("survey", {"original": content})
        federation.run_command("publish", root, "--name", "survey", site=owner)
        federation.run_command("protect", "survey:", site=owner)
        fragments = federation.list_rows("stripe", "list", site=owner, role="admin")[0]["fragments"]
        site, *other_sites = sorted({row["site"] for row in fragments} - {leader})
        first_disk_id, second_disk_id = (row["disk"] for row in fragments if row["site"] == site)

        def get_disk_state() -> str:
            disks = federation.list_rows("disk", "list", "--site", site, site=owner, role="admin")
            return str(next(disk["state"] for disk in disks if disk["id"] == first_disk_id))

        if not IS_CONTROL:
            federation.inject_fault("partition", site, "--from", leader)
        time.sleep(IDLE_SECONDS)
        federation.inject_fault("wipe-disk", site, first_disk_id)
        time.sleep(DETECTION_TIMEOUT_SECONDS)  # The report and the local repair take about 2 s each.
        disk_state, status = get_disk_state(), federation.run_json("status", site=owner, role="admin")
        print(f"leader {leader}; site {site}; disk {disk_state}; {status['stripes']}; {[row['kind'] for row in status['warnings']]}")
        (root / "duplicate").write_bytes(content)
        save = federation.run_command("protect", "survey:duplicate", site=owner, check=False)

        shutil.rmtree(root)
        federation.inject_fault("wipe-disk", site, second_disk_id)
        for name in other_sites[:2]:
            federation.inject_fault("destroy", name)
        federation.inject_fault("heal")
        result = federation.run_command("cat", "survey:duplicate", "--source", "durable", "--timeout", "30s", site=owner, check=False)
        check_promise(
            disk_state == "failed" and (save.returncode or result.stdout == content),
            f"the erased disk was '{disk_state}', and status showed {status['stripes']}; protect of a duplicate exited with code "
            f"{save.returncode}; after the loss of two sites and one disk, cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
