"""B30, P45, P46: after a restore that has carried a narrowing over, repair writes none of its data outside the region.

One stripe holds original, which patients/a duplicates, and scratch. After the backup, `patients` is narrowed to north, which deletes that stripe.
Trigger: the copy of scratch had been released and had expired before. With --control, it is kept.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup

NORTH_SITES = {"site01", "site02", "site03", "site04"}


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(7, 'round_trip_ms = 4\nretention_period = "3s"', get_site_settings) as federation:
        content = os.urandom(200_000)
        root = federation.write_files("survey", {"original": content, "scratch": os.urandom(100)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.write_files("survey", {"patients/a": content})
        federation.run_command("protect", "survey:", site="site01")
        [stripe] = federation.list_rows("stripe", "list", site="site01", role="admin")

        def measure_outside_bytes() -> dict[str, int]:
            sizes = {
                site: sum(path.stat().st_size for path in federation.get_site_directory(site).glob(f"*/fragments/0/{stripe['id']}"))
                for site in sorted(federation.sites.keys() - NORTH_SITES)}
            return {site: size for site, size in sizes.items() if size}

        assert measure_outside_bytes()
        backup_path = export_backup(federation, "earlier")
        if not IS_CONTROL:
            federation.run_command("unprotect", "survey:scratch", site="site01")
        time.sleep(10)
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        assert not measure_outside_bytes()
        time.sleep(2)

        restore_backup(federation, backup_path)

        wait_until(measure_outside_bytes, 20)
        time.sleep(2)
        entry = federation.run_json("stat", "survey:patients/a", site="site01")
        fsck = federation.run_command("fsck", site="site01", role="admin", check=False)
        check_promise(
            not measure_outside_bytes(),
            f"repair has written stripe {stripe['id']}, with patients/a, outside north again: {measure_outside_bytes()} bytes; "
            f"stat shows region {entry['region']!r}, and fsck exited with code {fsck.returncode}")


run_reproduction(run_scenario)
