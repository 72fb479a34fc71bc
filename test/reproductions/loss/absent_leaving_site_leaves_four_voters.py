"""B20, B21, B8, G1: with five member sites, saved copies survive the loss of any two, also if a third was cut off meanwhile.

One of six sites begins to leave. Another is destroyed, declared lost and repaired, so the departure waits. The leaving site
is cut off for 45 s, and loses its vote without a successor. Two sites are destroyed, and the links recover.

With --control no site begins to leave; the same site is cut off. With --away it announces an absence, and keeps running.
"""
import os
import shutil
import sys
import time
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

LEAVING_SITE, LOST_SITE, DESTROYED_SITES = "site05", "site06", ("site03", "site04")


def run_scenario() -> None:
    with start_federation(site_count=6) as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        content = os.urandom(100_000)
        root = federation.write_files("survey", {"a": content})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        if not IS_CONTROL:
            federation.run_command("site", "leave", LEAVING_SITE, "--timeout", "1s", site=LEAVING_SITE, role="admin", check=False)
        federation.inject_fault("destroy", LOST_SITE)
        federation.run_command("site", "declare-lost", LOST_SITE, site="site01", role="admin")
        time.sleep(20)
        assert wait_until(lambda: get_status()["stripes"]["by_margin"] == [0, 0, 1], 90), "the stripe is not repaired"
        if "--away" in sys.argv:
            federation.run_command("site", "away", LEAVING_SITE, "--for", "30s", site=LEAVING_SITE, role="admin")
            time.sleep(15)
        else:
            federation.inject_fault("partition", LEAVING_SITE)
            time.sleep(45)
        status = get_status()
        states = {site["name"]: site["state"] for site in status["sites"]}
        summary = f"the sites were {states}, the voters {status['voters']}, and by_margin {status['stripes']['by_margin']}"
        print(f"{summary}; warnings: {[warning['kind'] for warning in status['warnings']]}")

        for site in DESTROYED_SITES:
            federation.inject_fault("destroy", site)
        if "--away" not in sys.argv:
            federation.inject_fault("heal")
        time.sleep(20)
        shutil.rmtree(root)
        result = federation.run_command("cat", "survey:a", "--snapshot", 1, "--source", "durable", site="site01", check=False)
        check_promise(
            result.stdout == content,
            f"after the loss of {DESTROYED_SITES}, cat exited with code {result.returncode}: {result.stderr!r}; before it, {summary}",
        )


run_reproduction(run_scenario)
