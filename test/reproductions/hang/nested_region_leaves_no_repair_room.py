"""P41, P146, B8: an accepted write leaves room at legal sites to repair the loss of any two.

Eight sites with equal pledges are in region valley, and six of them also in north. An owner protects files in north until the
first refusal, and then in valley. Two sites of north are lost. With --control, all files are protected in valley.
"""
import os
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

GROUP_SIZE = 1_000_000
REPAIR_TIMEOUT_SECONDS = 100
LOST_SITES = ("site07", "site08")


def get_site_settings(number: int) -> str:
    regions = '["valley", "north"]' if number > 2 else '["valley"]'
    return f'disk_count = 4\npledge = "32MiB"\nregions = {regions}'


def run_scenario() -> None:
    with start_federation(site_count=8, get_site_settings=get_site_settings) as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        def fill_region(region: str, data_group_count: int) -> None:
            """Protect files until exit code 6. All groups have one size, so no eviction has to exchange groups."""
            root = federation.write_files(region, {"empty": b""})
            federation.run_command("publish", root, "--name", region, "--region", region, site="site01")
            for file_count in range(100):
                federation.write_files(region, {f"file{file_count}": os.urandom(data_group_count * GROUP_SIZE)})
                result = federation.run_command("protect", f"{region}:file{file_count}", site="site01", check=False)
                if result.returncode:
                    break
            assert result.returncode == 6, result.stderr
            print(f"region {region} accepted {file_count} files")

        if not IS_CONTROL:
            fill_region("north", 2)
        fill_region("valley", 4)
        warnings = get_status()["warnings"]
        for site in LOST_SITES:
            federation.inject_fault("destroy", site)
        for site in LOST_SITES:
            federation.run_command("site", "declare-lost", site, site="site01", role="admin")

        def is_repaired() -> bool:
            status = get_status()
            return bool(status["repair"]["repaired_group_count"] > 0 and status["stripes"]["degraded"] == 0)

        has_margin = wait_until(is_repaired, REPAIR_TIMEOUT_SECONDS, 2)
        status = get_status()
        used_bytes = {site["name"]: site["used_bytes"] for site in status["sites"]}
        check_promise(
            has_margin,
            f"{REPAIR_TIMEOUT_SECONDS} s after the loss of two sites, by_margin is {status['stripes']['by_margin']}, used_bytes are "
            f"{sorted(used_bytes.items())}, and repair is {status['repair']}; the warnings before the loss were {warnings}",
        )


run_reproduction(run_scenario)
