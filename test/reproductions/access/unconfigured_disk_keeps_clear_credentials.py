"""docs/identity.md, Key files: a disk that a running core no longer uses keeps no clear copy of its credentials.

A store is reduced to two disks, and one of them fails, so that the core unseals its credentials onto the other.
Trigger: that one is removed with --config. With --control, it is removed without.
"""
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from removed_store import SITE, list_sealed_disks


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        disks = list_sealed_disks(federation)
        flags = ["--config", federation.get_site_directory(SITE) / "config/store.toml"]
        path = Path(disks[3]["path"]) / "core/state/credentials"
        for disk in disks[:2]:
            federation.run_command("disk", "remove", disk["id"], *flags, site=SITE, role="admin")
        federation.inject_fault("wipe-disk", SITE, disks[2]["id"])
        assert wait_until(lambda: path.exists() and path.read_bytes().startswith(b"FSST\x01\x00"), 60), "still sealed after 60 s"
        federation.run_command("disk", "remove", disks[3]["id"], *([] if IS_CONTROL else flags), site=SITE, role="admin")
        check_promise(wait_until(lambda: not path.exists(), 20), "the removed disk holds the running core's unsealed private key")


run_reproduction(run_scenario)
