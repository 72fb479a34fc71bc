"""B20, B21, B8, P118: after `site leave` has exited 0, saved copies still survive the loss of any two sites.

One of six sites returns from a long outage, but its link to the leader of `access` is cut, so it is up without a vote.
Another site leaves and is erased. Then two of the five remaining sites are destroyed, and the link recovers.

With --control the link is not cut. A `site leave` that waits must finish once the link has recovered.
"""
import os
import shutil
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

RETURNING_SITE = "site06"


def run_scenario() -> None:
    with start_federation(site_count=6, settings='round_trip_ms = 4\nrepair_grace_period = "20s"') as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        def has_state(state: str) -> bool:
            return any(site["name"] == RETURNING_SITE and site["state"] == state for site in get_status()["sites"])

        content = os.urandom(100_000)
        root = federation.write_files("survey", {"a": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.inject_fault("kill", RETURNING_SITE)
        assert wait_until(lambda: has_state("lost"), 90), f"{RETURNING_SITE} is not lost"
        time.sleep(12)  # The leaders are rebalanced after a change of voters.
        leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]["leader"]
        if not IS_CONTROL:
            federation.inject_fault("partition", RETURNING_SITE, "--from", leader)
        federation.inject_fault("start", RETURNING_SITE)
        assert wait_until(lambda: has_state("up"), 90), f"{RETURNING_SITE} is not up"

        leaving_site, *destroyed_sites = [site for site in federation.sites if site not in ("site01", leader, RETURNING_SITE)][:3]
        departure = federation.run_command("site", "leave", leaving_site, site=leaving_site, role="admin", check=False)
        print(f"site leave exited with code {departure.returncode}: {departure.stdout + departure.stderr[-300:]!r}")
        if departure.returncode:
            federation.inject_fault("heal")
            federation.run_command("site", "leave", leaving_site, "--timeout", "90s", site=leaving_site, role="admin")
        federation.inject_fault("destroy", leaving_site)
        time.sleep(15)
        status = get_status()
        states = {site["name"]: site["state"] for site in status["sites"]}
        summary = f"the sites were {states}, the voters {status['voters']}, and by_margin {status['stripes']['by_margin']}"
        print(f"{summary}; durable_write_refusal: {status.get('durable_write_refusal')!r}")

        for site in destroyed_sites:
            federation.inject_fault("destroy", site)
        federation.inject_fault("heal")
        shutil.rmtree(root)
        result = federation.run_command("cat", "survey:a", "--snapshot", 1, "--source", "durable", site="site01", check=False)
        check_promise(
            result.stdout == content,
            f"after the loss of {destroyed_sites}, cat exited with code {result.returncode}: {result.stderr!r}; before it, {summary}",
        )


run_reproduction(run_scenario)
