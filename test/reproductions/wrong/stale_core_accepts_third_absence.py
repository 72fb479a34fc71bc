"""P119, G1: `site away` is refused while two other sites of a stripe are down, also without a link to the leader of `durability`.

One link is cut, and two stores of a stripe stop. A third site of the stripe books an absence. With --control, no link is cut.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation() as federation:
        for _ in range(6):
            time.sleep(12)  # The leaders are rebalanced after a start.
            groups = federation.run_json("core", "status", site="site01", role="admin")["groups"]
            leader = groups[1]["leader"]
            if leader != groups[0]["leader"]:
                break
            federation.inject_fault("kill", f"{leader}-core")
            time.sleep(3)
            federation.inject_fault("start", f"{leader}-core")
        else:
            raise RuntimeError(f"{leader} leads both access and durability")
        owner = min(set(federation.sites) - {leader})
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(3000)}), "--name", "survey", site=owner)
        federation.run_command("protect", "survey:", site=owner)
        fragments = federation.list_rows("stripe", "list", site=owner, role="admin")[0]["fragments"]
        site, *other_sites = sorted({row["site"] for row in fragments} - {leader})
        if not IS_CONTROL:
            federation.inject_fault("partition", site, "--from", leader)
        for name in other_sites[:2]:
            federation.inject_fault("kill", f"{name}-store")
        assert wait_until(lambda: federation.run_json("status", site=owner, role="admin")["stripes"]["by_margin"][0], 60, 2)
        time.sleep(20)

        booking = federation.run_command("site", "away", site, "--for", "48h", site=site, role="admin", check=False)
        if booking.returncode == 0:
            federation.inject_fault("kill", site)
        result = federation.run_command("cat", "survey:a", "--source", "durable", "--timeout", "10s", site=owner, check=False)
        print(f"site away exited with code {booking.returncode}: {booking.stderr!r}")
        check_promise(
            booking.returncode != 0,
            f"site away exited with code 0 for a stripe without margin; during the absence, cat exited with code {result.returncode}")


run_reproduction(run_scenario)
