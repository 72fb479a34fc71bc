"""P34: stores that are up delete released data after its retention period, also while one link is cut.

The link between the leader of `durability` and one site without fragments is cut. Both reach every other site, and all sites are up.
With --control, that site is cut off from all sites, which is the greater fault.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

RETENTION_SECONDS = 5
DELETION_TIMEOUT_SECONDS = 75


def run_scenario() -> None:
    with start_federation(site_count=9, settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        time.sleep(12)  # The leaders are rebalanced after a start.
        groups = federation.run_json("core", "status", site="site01", role="admin")["groups"]
        leader = groups[1]["leader"]
        voters = federation.run_json("status", site="site01", role="admin")["voters"]
        learner = max(set(federation.sites) - set(voters))
        federation.run_command("site", "set", learner, "--pledge", "1KiB", site=learner, role="admin")
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(4_000_000)}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")

        def list_holders() -> list[str]:
            return [site for site in sorted(federation.sites) if any(federation.get_site_directory(site).glob("disk*/fragments/*/*"))]

        assert list_holders() and learner not in list_holders()
        federation.inject_fault("partition", learner, *(() if IS_CONTROL else ("--from", leader)))
        federation.run_command("unprotect", "survey:", site="site01")
        is_deleted = wait_until(lambda: not list_holders(), RETENTION_SECONDS + DELETION_TIMEOUT_SECONDS)
        status = federation.run_json("status", site="site01", role="admin")
        check_promise(
            is_deleted,
            f"{DELETION_TIMEOUT_SECONDS} s after the retention period, with the link between {leader} and {learner} cut, {list_holders()} "
            f"have their fragments; status shows {status['stripes']['total']} stripes, the states {set(site['state'] for site in status['sites'])}, "
            f"pending_deletions {status['pending_deletions']} and the warnings {set(warning['kind'] for warning in status['warnings'])}",
        )


run_reproduction(run_scenario)
