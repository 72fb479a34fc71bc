"""P119, B8: `site away` is accepted if no other site is absent and a majority remains.

Region north has exactly four sites. The stores of two of them die and are declared lost, so their groups have no target.
site07, which is outside north and holds no fragment, books a window that begins in 30 days.
With --control one store dies.
"""
import datetime
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

FAILED_SITES = ["site04"] if IS_CONTROL else ["site03", "site04"]


def get_site_settings(number: int) -> str:
    return "disk_count = 4\nregions = " + ('["north", "valley"]' if number <= 4 else '["valley"]')


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"a": os.urandom(1000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        for site in FAILED_SITES:
            federation.inject_fault("kill", f"{site}-store")
        for site in FAILED_SITES:
            federation.run_command("node", "declare-lost", "store", site=site, role="admin")
        start = datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(days=30)
        result = federation.run_command(
            "site", "away", "site07", "--for", "1h", "--start", f"{start:%Y-%m-%dT%H:%M:%SZ}", site="site07", role="admin", check=False)
        sites = federation.run_json("status", site="site01", role="admin")["sites"]
        check_promise(
            result.returncode == 0,
            f"site away exited with code {result.returncode}: {result.stderr!r}; "
            f"states and used_bytes are {sorted((site['name'], site['state'], site['used_bytes']) for site in sites)}")


run_reproduction(run_scenario)
