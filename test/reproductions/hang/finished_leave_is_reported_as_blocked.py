"""P118: `site leave` ends once the site's fragments, vote and key share have moved.

Trigger: one link is cut, between the leader of an index group and the core that answers once the site has left.
With --control, no link is cut.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        time.sleep(12)  # The leaders are rebalanced after a start.
        leaders = [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"]]
        # A client fails over to the next site of the directory.
        sites = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]
        leaving_site, answering_site = next(pair for pair in zip(sites, sites[1:]) if set(pair).isdisjoint(leaders[:2]))
        index_leader = min(set(leaders) - {leaving_site, answering_site, *leaders[:2]})
        if not IS_CONTROL:
            federation.inject_fault("partition", answering_site, "--from", index_leader)
        result = federation.run_command("site", "leave", leaving_site, "--timeout", "60s", site=leaving_site, role="admin", check=False)
        states = {row["name"]: row["state"] for row in federation.list_rows("site", "list", site=leaders[0], role="admin")}
        check_promise(
            result.returncode == 0, f"{leaving_site} is {states[leaving_site]}, and site leave exited {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
