"""P12, B12: repair keeps to the budget of each site in each direction.

site05 has a repair budget of 2 Mbit/s. The owner has deleted 40% of its originals. A site is lost, and the owner's agent
regenerates its groups, for which it reads the missing bytes from the partners. With --control the agent is stopped, so stores decode.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

BUDGET_MBIT = 2
MEASUREMENT_SECONDS = 30
FILE_COUNT = 20
STRIPE_COUNT = 10


def run_scenario() -> None:
    with start_federation(site_count=8) as federation:
        root = federation.write_files("survey", {"empty": b""})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        for stripe_index in range(STRIPE_COUNT):
            federation.write_files("survey", {f"run{stripe_index}/{stripe_index}-{index}": os.urandom(1_500_000) for index in range(FILE_COUNT)})
            federation.run_command("protect", f"survey:run{stripe_index}", site="site01")
        for path in root.glob("run*/*[1368]"):
            path.unlink()
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("site", "set", "site05", "--repair-mbit", BUDGET_MBIT, site="site05", role="admin")
        if IS_CONTROL:
            federation.inject_fault("kill", "site01-agent")
        time.sleep(3)
        federation.inject_fault("destroy", "site08")
        start_bytes, start_time = federation.get_sites()["site05"]["sent_bytes"], time.monotonic()
        federation.run_command("site", "declare-lost", "site08", site="site01", role="admin")
        while time.monotonic() - start_time < MEASUREMENT_SECONDS:
            time.sleep(3)
            sent_bytes = federation.get_sites()["site05"]["sent_bytes"] - start_bytes
            degraded_count = federation.run_json("status", site="site01", role="admin")["stripes"]["degraded"]
            print(f"{time.monotonic() - start_time:.0f} s: site05 has sent {sent_bytes} bytes; {degraded_count} stripes are degraded")
        mean_mbit = sent_bytes * 8 / 1e6 / (time.monotonic() - start_time)
        check_promise(mean_mbit < 1.5 * BUDGET_MBIT, f"site05 sent {mean_mbit:.1f} Mbit/s for {MEASUREMENT_SECONDS} s with a budget of {BUDGET_MBIT}")


run_reproduction(run_scenario)
