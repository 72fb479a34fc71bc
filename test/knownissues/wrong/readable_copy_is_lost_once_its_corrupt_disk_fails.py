"""Expected (docs/design/fragments.md: "a copy counts as lost only if one range lacks three groups"): a readable copy is not reported as lost.

Kind: wrong (`ls` and `status` report a copy that reads back exactly as lost, until repair ends).

Trigger: one site is lost. Two others each have a disk that returns garbage for its fragment, and bad sectors in different rows of another
disk. `fsck` reports that, and the copy counts as readable. Then the disks with the garbage fail, which loses no further byte.
With --control they fail before the `fsck`, which leaves the same disks and files.

Cause: `getDamagedRows` (internal/state/placement/row_damage.go) adds LostFragmentBit to the failed disks, although both stand for one
fragment. `markDamaged` (stripestate/repair.go) only unites masks, so a later `fsck` cannot clear the bit.
"""
import os

from _core import get_status, try_command
from _stores import MIB, declare_sites_lost, get_fragment_path, list_disks, list_stripes
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE, HEADER_SIZE, CELL_SIZE, RUN_SIZE = "site01", 4096, 65536, 32768


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 4\nindex_shards = 1") as federation:
        content = os.urandom(23 * MIB)
        federation.run_command("publish", federation.write_files("survey", {"a": content}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        for site in federation.sites:  # The repair then lasts longer than the observation.
            federation.run_command("site", "set", site, "--repair-mbit", 1, site=site, role="admin")
        (stripe,) = list_stripes(federation, OWNER_SITE)
        federation.inject_fault("destroy", "site05")
        declare_sites_lost(federation, OWNER_SITE, ["site05"])
        corrupt_disk_ids = {}
        for site, row_index in (("site02", 5), ("site03", 50)):
            disk_ids = [fragment["disk"] for fragment in stripe["fragments"] if fragment["site"] == site]
            paths = {disk["id"]: get_fragment_path(disk["path"], stripe["id"]) for disk in list_disks(federation, site)}
            federation.inject_fault("pause", f"{site}-store")
            with paths[disk_ids[0]].open("r+b") as file:
                os.pwrite(file.fileno(), os.urandom(RUN_SIZE), HEADER_SIZE + row_index * CELL_SIZE)
            with paths[disk_ids[1]].open("r+b") as file:
                file.write(os.urandom(paths[disk_ids[1]].stat().st_size))
            corrupt_disk_ids[site] = disk_ids[1]
            if IS_CONTROL:
                federation.inject_fault("wipe-disk", site, disk_ids[1])
            federation.inject_fault("resume", f"{site}-store")

        def is_reported_lost() -> bool:
            return b"copy_lost" in federation.run_command("ls", "--json", "--versions", "survey:", site=OWNER_SITE).stdout

        try_command(federation, "fsck", site=OWNER_SITE, role="admin")
        assert not wait_until(is_reported_lost, 2)
        for site, disk_id in corrupt_disk_ids.items():
            if not IS_CONTROL:
                federation.inject_fault("wipe-disk", site, disk_id)
        for site in corrupt_disk_ids:
            assert wait_until(lambda: any(disk["state"] == "failed" for disk in list_disks(federation, site)), 60)
        try_command(federation, "fsck", site=OWNER_SITE, role="admin")
        is_lost, stripes = wait_until(is_reported_lost, 3), get_status(federation, OWNER_SITE)["stripes"]
        assert federation.run_command("cat", "survey:a", "--snapshot", 1, "--source", "durable", site=OWNER_SITE).stdout == content
        check_promise(not is_lost and not stripes["unreadable"], f"cat returns the exact bytes, but ls has copy_lost={is_lost}, and status has {stripes}")


run_reproduction(run_scenario)
