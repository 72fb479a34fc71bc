"""Expected: `by_margin[n]` counts the stripes that survive n more site losses.

Kind: wrong (a false margin, and `fsck` exits 0).

Trigger: one of five sites is destroyed and declared lost, and repair finishes. `status` gives every stripe a margin of two, with no degraded stripe,
and `fsck` exits 0. Only four voters remain, so two more losses leave no majority, and every read exits 4 until a `core restore`, which suspends
all access. With --control the federation has six sites, and the same margin is true.

Cause: `addKeyStatus` (internal/server/core/durabilityservice/key_status.go) limits the margins to those of the keys, but nothing limits them to that
of the Raft groups, which `checkQuorums` (health/readiness.go) computes only for commits (confirmed by the control). Fix: call `limitMargin` with the
least number of online voters above a majority.
"""

import os

from _core import get_error_text, get_groups, get_site_state, get_status, try_command
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE_COUNT = 6 if IS_CONTROL else 5
OWNER_SITE, LOST_SITE, LATER_LOST_SITES = "site01", "site05", ["site03", "site04"]


def run_scenario() -> None:
    with start_federation(site_count=SITE_COUNT) as federation:
        federation.run_command("publish", federation.write_files("survey", {"file": os.urandom(1000)}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        federation.inject_fault("destroy", LOST_SITE)
        assert wait_until(lambda: get_site_state(federation, LOST_SITE, OWNER_SITE) == "unreachable", 90)
        federation.run_command("site", "declare-lost", LOST_SITE, site=OWNER_SITE, role="admin")

        def is_repaired() -> bool:
            holders = {fragment["site"] for stripe in federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin") for fragment in stripe["fragments"]}
            return LOST_SITE not in holders and len(get_status(federation, OWNER_SITE)["key_holders"]) == SITE_COUNT - 1

        assert wait_until(is_repaired, 90)
        if not wait_until(lambda: get_status(federation, OWNER_SITE)["stripes"]["by_margin"] == [0, 0, 1], 15):
            assert not IS_CONTROL
            return
        fsck_code = try_command(federation, "fsck", site=OWNER_SITE, role="admin", timeout="30s").returncode
        status = get_status(federation, OWNER_SITE)
        assert get_groups(federation, OWNER_SITE) and status["stripes"]["by_margin"] == [0, 0, 1]

        for site in LATER_LOST_SITES:
            federation.inject_fault("destroy", site)
        result = try_command(federation, "cat", "survey:file", "--source", "durable", site=OWNER_SITE, timeout="30s")
        check_promise(
            result.returncode == 0,
            f"`status` gave a margin of 2 with warnings {status['warnings']}, and `fsck` exited {fsck_code}; after two more losses: {get_error_text(result)}",
        )


run_reproduction(run_scenario)
