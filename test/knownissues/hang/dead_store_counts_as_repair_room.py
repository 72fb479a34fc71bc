"""Expected: an accepted write leaves room at legal sites to repair the loss of any two.

Kind: hang (stripes that were accepted stay degraded until a site, a pledge or a store is added).

Trigger: the only store of one of eight sites stays down beyond the grace period, while its core runs. Users protect until a write is refused,
and then two other sites are lost. With --control, the administrator has run `node declare-lost`, which the runbook offers only to skip the grace period.

Cause: internal/state/placement/capacity.go, countUsableBytes counts the disks of a store that is down, however long. A silent site becomes lost
after the grace period, but a silent store never does (confirmed by the control). Fix: let the leader record a store as lost once it is overdue.
"""
import os
import time

from _stores import MIB, declare_sites_lost, describe_status, get_status, list_disks, wait_for_full_margin
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

GRACE_SECONDS = 10


def run_scenario() -> None:
    settings = f'round_trip_ms = 4\nindex_shards = 1\nrepair_grace_period = "{GRACE_SECONDS}s"'
    with start_federation(8, settings, lambda number: 'disk_count = 4\npledge = "32MiB"') as federation:
        federation.inject_fault("kill", "site08-store")
        assert wait_until(lambda: all(disk["state"] == "offline" for disk in list_disks(federation, "site08")), 60)
        time.sleep(GRACE_SECONDS + 5)  # Nothing in `status` shows the end of a store's grace period.
        if IS_CONTROL:
            federation.run_command("node", "declare-lost", "store", site="site08", role="admin")

        sites, refusal_count, index = list(federation.sites), 0, 0
        while refusal_count < len(sites):
            site, name = sites[index % len(sites)], f"survey{index}"
            federation.run_command("publish", federation.write_files(name, {"a": os.urandom(2 * MIB)}), "--name", name, site=site)
            result = federation.run_command("protect", f"{name}:", site=site, check=False)
            assert result.returncode in (0, 6), result.stderr
            refusal_count, index = refusal_count + 1 if result.returncode else 0, index + 1
        assert wait_for_full_margin(federation, "site01", 30) and get_status(federation, "site01")["stripes"]["total"] > 20

        for site in ("site06", "site07"):
            federation.inject_fault("destroy", site)
        declare_sites_lost(federation, "site01", ["site06", "site07"])
        check_promise(wait_for_full_margin(federation, "site01", 80), f"after 80 s: {describe_status(federation, 'site01')}")


run_reproduction(run_scenario)
