"""B20, G1: a file that reuses a copy survives the promised failure from the time it is saved.

A site's link to the leader of `durability` is cut, which delays its store's reports, and one of its disks fails. Trigger: a
duplicate of a file on that disk is protected at once. With --control, that happens 30 s later. The promised failure follows.
"""
import os
import shutil
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

REPAIR_SECONDS = 30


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

        (root / "duplicate").write_bytes(content)
        federation.inject_fault("partition", site, "--from", leader)
        federation.inject_fault("wipe-disk", site, first_disk_id)
        if IS_CONTROL:
            time.sleep(REPAIR_SECONDS)
        save = federation.run_command("protect", "survey:duplicate", site=owner, check=False)

        shutil.rmtree(root)
        federation.inject_fault("wipe-disk", site, second_disk_id)
        for name in other_sites[:2]:
            federation.inject_fault("destroy", name)
        federation.inject_fault("heal")
        result = federation.run_command("cat", "survey:duplicate", "--source", "durable", "--timeout", "30s", site=owner, check=False)
        check_promise(
            save.returncode or result.stdout == content,
            f"protect exited with code 0; after the loss of two sites and one disk, cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
