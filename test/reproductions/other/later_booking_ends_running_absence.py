"""P15, P119: an announced absence moves no fragment, even past the grace period.

Trigger: during its window, the stopped site's administrator books next month's. With --control, that is omitted.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(settings='round_trip_ms = 4\nrepair_grace_period = "10s"') as federation:
        root = federation.write_files("survey", {"a": os.urandom(2_000_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        site = max(path.parents[3].name for path in federation.sim_directory.glob("sites/*/disk*/fragments/*/*"))
        federation.run_command("site", "away", site, "--for", "48h", site=site, role="admin")
        federation.inject_fault("kill", site)
        if not IS_CONTROL:
            federation.run_command("site", "away", site, "--for", "4h", "--start", "+30d", site=site, role="admin", check=False)

        def get_repaired_group_count() -> int:
            return int(federation.run_json("status", site="site01", role="admin")["repair"]["repaired_group_count"])

        has_moved = wait_until(get_repaired_group_count, 35, 2)
        states = {row["name"]: row["state"] for row in federation.list_rows("site", "list", site="site01", role="admin")}
        check_promise(
            not has_moved and states[site] == "away",
            f"within its window of 48 h, {site} is {states[site]} and {get_repaired_group_count()} of its groups were rebuilt")


run_reproduction(run_scenario)
