"""G1: with seven of eight sites up and one broken link, a save does not wait for a change of voters.

The link between the learner and the leader of an index shard is cut. Trigger: a voter is down for a minute, and returns. Another voter
then stops, and a user of a fifth site saves a file with --timeout 15s. With --control, the first voter keeps running.
"""
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=8) as federation:
        def list_groups(site: str) -> Any:
            return federation.run_json("core", "status", site=site, role="admin")["groups"]

        time.sleep(15)  # The leaders are rebalanced after a start.
        groups = list_groups("site01")
        (learner,) = set(federation.sites) - set(groups[0]["voters"])
        leaders = [group["leader"] for group in groups]
        shard_leader = next(leader for leader in leaders[2:] if leader not in leaders[:2])
        restarted_site, stopped_site, owner_site = sorted(set(federation.sites) - {learner, shard_leader, *leaders[:2]})[:3]
        federation.run_command("publish", federation.write_files("survey", {"a": b"content"}), "--name", "survey", site=owner_site)
        federation.inject_fault("partition", learner, "--from", shard_leader)
        if not IS_CONTROL:
            federation.inject_fault("kill", restarted_site)
            time.sleep(60)
            federation.inject_fault("start", restarted_site)
        time.sleep(8)
        federation.inject_fault("kill", stopped_site)
        time.sleep(3)
        result = federation.run_command("protect", "survey:", "--timeout", "15s", site=owner_site, check=False)
        status = federation.run_json("status", site=owner_site, role="admin")
        print(f"states: { {site['state'] for site in status['sites']} }; warnings: { {warning['kind'] for warning in status['warnings']} }; "
              f"voter counts: {[len(group['voters']) for group in list_groups(owner_site)]}")
        check_promise(result.returncode == 0, f"protect exited with code {result.returncode}: {result.stderr[-260:]!r}")


run_reproduction(run_scenario)
