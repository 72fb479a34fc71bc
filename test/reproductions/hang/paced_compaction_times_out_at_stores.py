"""P12, P35: a compaction that waits for a repair budget does not lose its uploads.

Four owners compact at once. Trigger: a partner's budget is 1 Mbit/s for longer than a store's stall timeout. With
--control, it is raised at once. At that budget each repeated upload times out too, so the first one is the verdict.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

OWNER_SITES = ["site01", "site02", "site03", "site04"]
PARTNER_SITE = "site05"
LOW_BUDGET_SECONDS = 340


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:

        def set_budget(megabits: int) -> None:
            federation.run_command("site", "set", PARTNER_SITE, "--repair-mbit", megabits, site=PARTNER_SITE, role="admin")

        for site in OWNER_SITES:
            for index in range(8):
                root = federation.write_files(site, {f"file{index}": os.urandom(8 << 20)})
                federation.run_command("publish", root, "--name", f"of-{site}", site=site)
                federation.run_command("protect", f"of-{site}:", site=site)
        set_budget(16)
        compactions = [federation.start_command("compact", f"of-{site}", site=site) for site in OWNER_SITES]
        assert wait_until(lambda: federation.run_json("status", site=PARTNER_SITE, role="admin")["stripes"]["reserved"] >= 3, 200)
        set_budget(1)
        time.sleep(0 if IS_CONTROL else LOW_BUDGET_SECONDS)
        set_budget(250)
        for compaction in compactions:
            stderr = compaction.communicate(timeout=300)[1]
            check_promise(compaction.returncode == 0, f"compact exited with code {compaction.returncode}: {stderr[-300:]!r}")
        failure_count = sum(path.read_text().count("reassigning a failed group") for path in federation.sim_directory.glob("logs/*.log"))
        check_promise(failure_count == 0, f"{failure_count} uploads failed although every store was up")


run_reproduction(run_scenario)
