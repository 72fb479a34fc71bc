"""Expected: a cut link between two cores costs no vote, because they connect through a third core after about 7 s.

Kind: hang (the core gets no vote for about a minute, and with five sites every `protect` is refused meanwhile).

Trigger: a core is reset, and receives the snapshot of an index shard over a slow link. The link to that shard's leader is cut silently, and the
rate is restored. The relay starts within seconds, but the snapshot does not resume. With --control the link is cut before the reset.

Cause: `SendSnapshot` (internal/consensus/snapshot.go) holds `isReceiving` until the dead stream's keepalive ends, and refuses every other stream of
that group (inferred). Fix: let a new stream cancel one that has received nothing for a few seconds.
"""

import os
import time

from _core import get_configuration_path, get_groups, wait_for_voters
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_DELAY_SECONDS = 35


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 4\nindex_shards = 1") as federation:
        root = federation.write_files("survey", {os.urandom(100).hex(): os.urandom(8) for _ in range(30000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        wait_for_voters(federation, list(federation.sites))
        groups = get_groups(federation, "site01")
        leader = groups["index-0"]["leader"]
        receiver = max(set(federation.sites) - {group["leader"] for group in groups.values()})

        federation.inject_fault("kill", f"{receiver}-core")
        federation.run_command("core", "reset", "--config", get_configuration_path(federation, receiver))
        federation.inject_fault("set-link", receiver, 2)
        if IS_CONTROL:
            federation.inject_fault("partition", receiver, "--from", leader)
        initial_bytes = federation.get_sites()[receiver]["received_bytes"]
        federation.inject_fault("start", f"{receiver}-core")
        assert wait_until(lambda: federation.get_sites()[receiver]["received_bytes"] > initial_bytes + 1_500_000, 60)
        assert receiver not in get_groups(federation, leader)["index-0"]["voters"], "the snapshot has already arrived"
        federation.inject_fault("partition", receiver, "--from", leader)
        federation.inject_fault("set-link", receiver, 1000)

        start_time = time.monotonic()
        wait_until(lambda: receiver in get_groups(federation, leader).get("index-0", {}).get("voters", []), 150)
        delay_seconds = time.monotonic() - start_time
        print(f"the vote returned after {delay_seconds:.0f} s")
        check_promise(delay_seconds < MAX_DELAY_SECONDS, f"one cut link kept a core without its vote for {delay_seconds:.0f} s")


run_reproduction(run_scenario)
