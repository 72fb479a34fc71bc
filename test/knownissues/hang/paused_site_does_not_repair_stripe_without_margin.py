"""Expected: with `site set --pause repair`, a stripe without margin is still repaired. Its fragment on a failed disk is rebuilt on a spare disk.

Kind: other (a later disk failure at that site makes the copy unreadable).

Trigger: repair is paused at one site, two other sites of the stripe are away, and one disk of the paused site fails. With --control,
repair is not paused.

Cause: internal/state/repair/limits.go, isRepairPaused exempts only the scan priorityNoMargin, which serves unreadable groups. A group
with one failed disk is served by the scan priorityLocal, whatever the stripe's margin (confirmed by the control). Fix: in
scheduleLocalMove, count the stripe's unreadable groups, and ignore the pause at margin 0.
"""
import os

from _stores import MIB, describe_status, get_group_sites, get_status, list_stripes
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 4\nindex_shards = 1") as federation:
        content = os.urandom(3 * MIB)
        federation.run_command("publish", federation.write_files("survey", {"a": content}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        [stripe] = list_stripes(federation, "site01")
        paused_site, *away_sites = list(get_group_sites(stripe).values())[:3]
        if not IS_CONTROL:
            federation.run_command("site", "set", paused_site, "--pause", "repair", "--for", "7d", site=paused_site, role="admin")
        for site in away_sites:
            federation.run_command("site", "away", site, "--for", "2d", site=site, role="admin")
            federation.inject_fault("kill", site)
        assert wait_until(lambda: get_status(federation, "site01")["stripes"]["by_margin"] == [1, 0, 0], 60)

        first_disk, second_disk = [fragment["disk"] for fragment in stripe["fragments"] if fragment["site"] == paused_site][:2]
        federation.inject_fault("wipe-disk", paused_site, first_disk)

        def is_rebuilt() -> bool:
            return all(fragment["disk"] != first_disk for fragment in list_stripes(federation, "site01")[0]["fragments"])

        if wait_until(is_rebuilt, 60, 1):
            return
        description = describe_status(federation, "site01")
        (federation.data_directory / "survey" / "a").unlink()
        federation.inject_fault("wipe-disk", paused_site, second_disk)
        result = federation.run_command("cat", "survey:a", "--source", "durable", "--timeout", "20s", site="site01", check=False)
        check_promise(False, f"the fragment was not rebuilt within 60 s: {description}; after a second disk failure at {paused_site}, "
                             f"cat exited with code {result.returncode}")


run_reproduction(run_scenario)
