"""P117, P118, G1: one broken link between two other sites blocks neither an expulsion nor a leave (CHANGELOG.md).

Eight sites have seven voters and a learner. A voter is expelled. Trigger: the link between the learner and the leader
of one index shard is cut. With --control, no link is cut. With --leave, the voter leaves instead.
"""
import sys
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

IS_LEAVE = "--leave" in sys.argv
EXPULSION_TIMEOUT_SECONDS = 60


def run_scenario() -> None:
    with start_federation(site_count=8) as federation:
        def list_groups(site: str) -> Any:
            return federation.run_json("core", "status", site=site, role="admin")["groups"]

        time.sleep(15)  # The leaders are rebalanced after a start.
        groups = list_groups("site01")
        (learner,) = set(federation.sites) - set(groups[0]["voters"])
        leaders = [group["leader"] for group in groups]
        shard_leader = next(leader for leader in leaders[2:] if leader not in leaders[:2])
        target_site, *approvers = sorted(set(federation.sites) - {learner, shard_leader, *leaders[:2]})[:4]
        root = federation.write_files("data", {"a": b"secret"})
        for arguments in (("publish", root, "--name", "data"), ("project", "create", "study"), ("project", "add", "study", "data:"),
                          ("grant", "study", f"researcher@{target_site}")):
            federation.run_command(*arguments, site=approvers[0])
        if not IS_CONTROL:
            federation.inject_fault("partition", learner, "--from", shard_leader)
            time.sleep(5)
        if IS_LEAVE:
            result = federation.run_command("site", "leave", target_site, site=target_site, role="admin", check=False)
            check_promise(result.returncode == 0, f"site leave of a site without fragments exited {result.returncode}: {result.stderr[-250:]!r}")
            return
        for site in approvers:
            federation.run_command("site", "expel", target_site, site=site, role="admin")

        def is_refused() -> bool:
            return federation.run_command("cat", "study:data/a", "--timeout", "10s", site=target_site, check=False).stdout != b"secret"

        was_refused = wait_until(is_refused, EXPULSION_TIMEOUT_SECONDS, 2)
        warnings = federation.run_json("status", site=approvers[0], role="admin")["warnings"]
        blocked_groups = [(group["group"], group["leader"]) for group in list_groups(approvers[0]) if target_site in group["voters"]]
        check_promise(
            was_refused,
            f"{EXPULSION_TIMEOUT_SECONDS} s after the last site expel, a user of {target_site} still reads; the link {learner}-{shard_leader} "
            f"is cut, {target_site} votes in {blocked_groups}, and warnings are {[warning['message'][:150] for warning in warnings]}")


run_reproduction(run_scenario)
