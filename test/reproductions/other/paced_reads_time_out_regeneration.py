"""B12, P12: a regeneration does not take a store that waits for its repair budget for a failed one.

Six partners have budgets of 2 Mbit/s, and the owner has deleted 40% of its originals. A site is lost.
With --control the budgets are 20 Mbit/s.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

BUDGET_MBIT = 20 if IS_CONTROL else 2


def run_scenario() -> None:
    with start_federation(site_count=8) as federation:
        def list_timeouts() -> list[str]:
            lines = federation.read_log("site01-agent").splitlines()
            return [line for line in lines if "cannot regenerate" in line and "sent nothing" in line]

        def is_repaired() -> bool:
            status = federation.run_json("status", site="site01", role="admin")
            return bool(status["repair"]["repaired_group_count"] > 0 and status["stripes"]["degraded"] == 0)

        federation.run_command("publish", root := federation.write_files("survey", {"empty": b""}), "--name", "survey", site="site01")
        for stripe_index in range(3):
            federation.write_files("survey", {f"run{stripe_index}/{index}": os.urandom(1_500_000) for index in range(20)})
            federation.run_command("protect", f"survey:run{stripe_index}", site="site01")
        for path in root.glob("run*/*[1368]"):
            path.unlink()
        federation.run_command("publish", root, "--name", "survey", site="site01")
        for site in sorted(federation.sites)[1:7]:
            federation.run_command("site", "set", site, "--repair-mbit", BUDGET_MBIT, site=site, role="admin")
        federation.inject_fault("destroy", "site08")
        federation.run_command("site", "declare-lost", "site08", site="site01", role="admin")
        assert wait_until(lambda: list_timeouts() or is_repaired(), 200, 2)
        check_promise(not list_timeouts(), f"a regeneration failed although its sources run: {list_timeouts()[:1]}")


run_reproduction(run_scenario)
