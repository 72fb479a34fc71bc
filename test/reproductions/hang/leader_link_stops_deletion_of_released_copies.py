"""P34, G1: a released copy is deleted after its retention period, also without a link between two leaders.

Only the link between the leaders of `access` and `durability` is cut. With --control, the link between two other sites is.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_RESTART_COUNT = 6
RETENTION_SECONDS = 10
DELETION_TIMEOUT_SECONDS = 90


def run_scenario() -> None:
    with start_federation(settings=f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"') as federation:
        def list_leaders() -> list[str]:
            return [group["leader"] for group in federation.run_json("core", "status", site="site01", role="admin")["groups"][:2]]

        for _ in range(MAX_RESTART_COUNT):
            time.sleep(12)  # The leaders are rebalanced after a start.
            leaders = list_leaders()
            if leaders[0] != leaders[1]:
                break
            federation.inject_fault("kill", f"{leaders[0]}-core")
            time.sleep(3)
            federation.inject_fault("start", f"{leaders[0]}-core")
        else:
            raise RuntimeError(f"{leaders[0]} leads both access and durability")
        owner, *other_sites = sorted(set(federation.sites) - set(leaders))
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(3000)}), "--name", "survey", site=owner)
        federation.run_command("protect", "survey:", site=owner)
        first_site, second_site = other_sites[:2] if IS_CONTROL else leaders
        federation.inject_fault("partition", first_site, "--from", second_site)
        federation.run_command("unprotect", "survey:", site=owner)

        is_deleted = wait_until(lambda: not federation.list_rows("stripe", "list", site=owner, role="admin"), DELETION_TIMEOUT_SECONDS, 2)
        status = federation.run_json("status", site=owner, role="admin")
        result = federation.run_command("cat", "survey:a", "--source", "durable", site=owner, check=False)
        print(f"leaders {leaders}, now {list_leaders()}")
        check_promise(
            is_deleted,
            f"{DELETION_TIMEOUT_SECONDS} s after unprotect, with a retention period of {RETENTION_SECONDS} s, the stripe remains, "
            f"cat exits with code {result.returncode}, and the warnings are {[row['kind'] for row in status['warnings']]}")


run_reproduction(run_scenario)
