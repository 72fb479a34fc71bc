"""B20, B21, B8: while five sites run, the metadata survives the loss of any two of them.

Eight sites have seven voters and a learner. Three voters are destroyed and declared lost in turn. Trigger: the link between the learner
and the leader of `access` is cut meanwhile. Two further sites are then destroyed, and the link is repaired. --control cuts no link.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(site_count=8) as federation:
        time.sleep(15)  # The leaders are rebalanced after a start.
        access_group = federation.run_json("core", "status", site="site01", role="admin")["groups"][0]
        leader = access_group["leader"]
        (learner,) = set(federation.sites) - set(access_group["voters"])
        owner, *others = sorted(set(federation.sites) - {learner, leader})
        if not IS_CONTROL:
            federation.inject_fault("partition", learner, "--from", leader)
            time.sleep(8)
        for site in others[:3]:
            federation.inject_fault("destroy", site)
            federation.run_command("site", "declare-lost", site, site=owner, role="admin")
            time.sleep(10)
        time.sleep(30)
        status = federation.run_json("status", site=owner, role="admin")
        summary = f"the voters were {status['voters']}, and durable_write_refusal {status.get('durable_write_refusal')!r}"

        for site in others[3:]:
            federation.inject_fault("destroy", site)
        federation.inject_fault("heal")
        result = federation.run_command("project", "create", "study", "--timeout", "30s", site=owner, check=False)
        check_promise(result.returncode == 0, f"after two more losses, project create exited {result.returncode}; before them, {summary}")


run_reproduction(run_scenario)
