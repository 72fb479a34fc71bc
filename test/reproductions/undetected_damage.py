"""Scenario: a fragment is damaged, and two sites and another disk of its group fail before any node has read it."""
import os
from collections.abc import Callable
from pathlib import Path

from harness import IS_CONTROL, check_promise, start_federation

SECTOR_OFFSET = 102_400
SECTOR_SIZE = 4096


def check_read_after_damage(damage_sector: Callable[[bytes], bytes]) -> None:
    with start_federation() as federation:
        content = os.urandom(3_000_000)
        federation.run_command("publish", federation.write_files("survey", {"a": content}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        stripe = federation.list_rows("stripe", "list", site="site01", role="admin")[0]
        site, *lost_sites = sorted({fragment["site"] for fragment in stripe["fragments"]})[-3:]
        damaged_id, wiped_id, _ = (fragment["disk"] for fragment in stripe["fragments"] if fragment["site"] == site)
        disk_path = next(Path(disk["path"]) for disk in federation.sites[site]["disks"] if disk["id"] == damaged_id)
        stripes = federation.run_json("status", site="site01", role="admin")["stripes"]
        assert not stripes["degraded"], stripes

        federation.inject_fault("kill", "site01-agent")
        for lost_site in lost_sites:
            federation.inject_fault("destroy", lost_site)
        # A core's probe reads a random cell, so a running store could correct the damage before the disk is wiped.
        federation.inject_fault("pause", f"{site}-store")
        if not IS_CONTROL:
            with (disk_path / "fragments" / "0" / str(stripe["id"])).open("r+b") as fragment_file:
                sector = os.pread(fragment_file.fileno(), SECTOR_SIZE, SECTOR_OFFSET)
                os.pwrite(fragment_file.fileno(), damage_sector(sector), SECTOR_OFFSET)
        federation.inject_fault("wipe-disk", site, wiped_id)
        federation.inject_fault("resume", f"{site}-store")
        result = federation.run_command("cat", "survey:a", "--source", "durable", "--timeout", "20s", site="site01", check=False)
        check_promise(
            result.stdout == content,
            f"status showed by_margin {stripes['by_margin']}, and cat exited with code {result.returncode}: {result.stderr[-250:]!r}")
