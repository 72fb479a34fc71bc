"""Expected (B8, B20; docs/design/durability.md, Repair): a stripe whose lost group has no target is rewritten, and stays degraded only
"while that write would be refused".

Kind: hang

Trigger: a collection is transferred, and its new owner has yet to run `publish --move`. A site is lost, and no site can take its group.
Cause: only the agent rewrites stripes, and it skips transferred collections (IsTransferred in agent/compactor/compaction.go).
`status` advises only more sites, disks or pledges. With --control there is no transfer.
"""
import os

from _procedures import get_status
from _stores import declare_sites_lost, get_group_sites, list_stripes
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITE = "site01"


def run_scenario() -> None:
    with start_federation(settings='round_trip_ms = 4\nretention_period = "5s"') as federation:
        federation.run_command("publish", federation.write_files("survey", {"file": os.urandom(3 << 20)}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        holder_sites = sorted(get_group_sites(list_stripes(federation, OWNER_SITE)[0]).values())
        if not IS_CONTROL:
            federation.run_command("transfer", "survey", f"researcher@{holder_sites[0]}", site=OWNER_SITE)
        for site in set(federation.sites) - set(holder_sites):
            federation.run_command("site", "set", site, "--pledge", "1MiB", site=site, role="admin")
        federation.inject_fault("kill", holder_sites[-1])
        declare_sites_lost(federation, OWNER_SITE, [holder_sites[-1]])
        is_repaired = wait_until(lambda: get_status(federation)["stripes"]["degraded"] == 0, 35, 1)
        check_promise(is_repaired, f"the stripe stays degraded: {get_status(federation)['warnings']}")


run_reproduction(run_scenario)
