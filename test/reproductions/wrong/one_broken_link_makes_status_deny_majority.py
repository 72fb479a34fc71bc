"""P159, P133, G1: `status` says that there is no majority, and that durable writes are refused, only if that is so.

One link is cut, between the administrator's site and the leader of `durability`, and a user of that site saves a file.
With --control, no link is cut.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation(8) as federation:
        time.sleep(12)  # The leaders are rebalanced after the start.
        leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][1]["leader"]
        site = min(set(federation.sites) - {leader})
        federation.run_command("publish", federation.write_files("survey", {"a": b"content"}), "--name", "survey", site=site)
        if not IS_CONTROL:
            federation.inject_fault("partition", site, "--from", leader)
        federation.run_command("protect", "survey:", site=site)
        text = federation.run_command("status", site=site, role="admin").stdout.decode()
        print(text)
        status = federation.run_json("status", site=site, role="admin")
        check_promise(
            "cannot reach a majority" not in text and status["durable_writes_ready"] and status["stripes"]["total"] == 1,
            f"protect at {site} saved a stripe, but its status has {status['stripes']['total']} stripes, "
            f"and the refusal {status.get('durable_write_refusal')!r}")


run_reproduction(run_scenario)
