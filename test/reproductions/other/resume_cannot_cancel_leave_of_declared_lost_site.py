"""P118: `site resume` cancels a `site leave` that has not finished, also at a site that was declared lost.

One of five sites is declared lost, and starts again. Its `site leave` waits, because the federation needs it, and exits
with code 4. With --control the site is lost by the expiry of its grace period instead.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site05"


def run_scenario() -> None:
    grace_period = "15s" if IS_CONTROL else "24h"
    with start_federation(site_count=5, settings=f'round_trip_ms = 4\nrepair_grace_period = "{grace_period}"') as federation:

        def get_state() -> str:
            sites = federation.run_json("status", site="site01", role="admin")["sites"]
            return str(next(site["state"] for site in sites if site["name"] == SITE))

        federation.run_command("publish", federation.write_files("survey", {"a": b"content"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.inject_fault("kill", SITE)
        assert wait_until(lambda: get_state() == ("lost" if IS_CONTROL else "unreachable"), 90)
        if not IS_CONTROL:
            federation.run_command("site", "declare-lost", SITE, site="site01", role="admin")
        departure = federation.run_command("site", "leave", SITE, "--timeout", "5s", site=SITE, role="admin", check=False)
        assert departure.returncode, departure.stdout
        federation.inject_fault("start", SITE)
        resumption = federation.run_command("site", "resume", SITE, site=SITE, role="admin", check=False)
        check_promise(
            resumption.returncode == 0 and wait_until(lambda: get_state() == "up", 60),
            f"`site leave` exited with code {departure.returncode} ({departure.stderr[-250:]!r}), "
            f"but `site resume` exited with code {resumption.returncode}: {resumption.stderr!r}",
        )


run_reproduction(run_scenario)
