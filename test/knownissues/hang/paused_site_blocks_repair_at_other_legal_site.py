"""Expected: `site declare-lost` starts repair at once if the stripe has a legal target, and a pause stops only the writes at the
administrator's own site: "Other sites take what they can" (docs/operations/background-work.md).

Kind: hang (the stripe stays at margin 1 for up to 30 days, and `status` has no warning).

Trigger: of the two sites without a group of the stripe, one has paused repair, and the other is the owner's. A site with a group is
destroyed and declared lost. With --control, the first site has a pledge of 0 instead of a pause, and the owner's site gets the group.

Cause: internal/state/placement/replacement.go, ListReplacements returns only the targets of the lowest penalty, without regard to pauses.
internal/state/repair/pass.go, selectTarget then finds only the paused site, and scheduleRebuilds skips the group without a report
(confirmed by the control). Fix: pass paused sites to Planner.IsExcluded, and warn if only they remain.
"""
import os

from _stores import MIB, declare_sites_lost, describe_status, get_group_sites, list_stripes, wait_for_full_margin
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 4\nindex_shards = 1") as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(3 * MIB)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        [stripe] = list_stripes(federation, "site01")
        group_sites = get_group_sites(stripe)
        [spare_site] = set(federation.sites) - set(group_sites.values()) - {"site01"}
        setting = ["--pledge", "0"] if IS_CONTROL else ["--pause", "repair", "--for", "30d"]
        federation.run_command("site", "set", spare_site, *setting, site=spare_site, role="admin")
        federation.inject_fault("destroy", group_sites[0])
        declare_sites_lost(federation, "site01", [group_sites[0]])
        check_promise(wait_for_full_margin(federation, "site01", 90),
                      f"no repair within 90 s, although site01 is a legal target: {describe_status(federation, 'site01')}")


run_reproduction(run_scenario)
