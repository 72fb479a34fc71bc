"""Expected: `/healthz` returns 503 with the reason while the core has had no majority for 15 s.

Kind: wrong

Trigger: one of five cores is reset. It votes in `access` again, but is still copying `durability` and the index over a slow link when two
other sites stop. Those groups then have two of four voters, so `protect` exits 4 and `status` says that the core "cannot reach a majority".
`/healthz` stays 200 at all three running cores. With --control the third core is stopped instead, and it returns 503.

Cause: `checkHealth` in internal/server/core/federation/metrics.go tests the staleness of `access` only, although each group has its own voter set.
Test every group, and name the one that fails.
"""

import os
from typing import Any

from _core import get_configuration_path, get_groups, get_health, get_status
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MIN_STALENESS_SECONDS = 30


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 4\nindex_shards = 2") as federation:
        files = {f"run{number % 100}/{os.urandom(40).hex()}": os.urandom(20) for number in range(15_000)}
        federation.run_command("publish", federation.write_files("survey", files), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")

        federation.inject_fault("kill", "site05-core")
        if not IS_CONTROL:
            federation.run_command("core", "reset", "--config", get_configuration_path(federation, "site05"))
            federation.inject_fault("set-link", "site05", "1")
            federation.inject_fault("start", "site05-core")

            def is_voting_in_access() -> Any:
                return get_groups(federation, "site05").get("access", {}).get("voting")

            if not wait_until(is_voting_in_access, 90, 0.2):
                raise RuntimeError("site05 does not vote in access 90 s after its reset")
        for site in ("site03", "site04"):
            federation.inject_fault("kill", site)
        federation.inject_fault("set-link", "site05", "1000")

        def lacks_majority() -> Any:
            group = get_groups(federation, "site01").get("durability")
            return group and not group.get("leader") and group["staleness_seconds"] > MIN_STALENESS_SECONDS

        if not wait_until(lacks_majority, 90):
            return  # Every group has kept its majority, so 200 is correct.
        is_current = get_status(federation, "site01").get("current")
        status_code, body = get_health(federation, "site01")
        check_promise(
            status_code == 503,
            f"durability has had no majority for {MIN_STALENESS_SECONDS} s and status has current={is_current}, but /healthz returns {status_code} {body!r}",
        )


run_reproduction(run_scenario)
