"""P40, G1: a write that has a legal placement, and room for its repair, is accepted while one site has failed disks.

Seven sites have 4 disks each. site07 pledges 16 MiB, and the others 128 MiB. An owner saves 30 MB. Two disks of
site06 fail, and the owner protects 1,000 bytes. With --control one disk fails.
"""
import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

FAILED_DISK_COUNT = 1 if IS_CONTROL else 2


def get_site_settings(number: int) -> str:
    return f'disk_count = 4\npledge = "{16 if number == 7 else 128}MiB"'


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        def count_failed_disks() -> int:
            return sum(disk["state"] == "failed" for disk in federation.list_rows("disk", "list", site="site06", role="admin"))

        root = federation.write_files("survey", {"large": os.urandom(30_000_000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        for disk in federation.list_rows("disk", "list", site="site06", role="admin")[:FAILED_DISK_COUNT]:
            federation.inject_fault("wipe-disk", "site06", disk["id"])
        assert wait_until(lambda: count_failed_disks() == FAILED_DISK_COUNT, 45)

        federation.write_files("survey", {"small": os.urandom(1000)})
        result = federation.run_command("protect", "survey:small", site="site01", check=False)
        status = federation.run_json("status", site="site01", role="admin")
        check_promise(
            result.returncode == 0,
            f"protect of 1000 bytes exited with code {result.returncode}: {result.stderr[-400:]!r}; "
            f"used_bytes are {sorted((site['name'], site['used_bytes']) for site in status['sites'])}")


run_reproduction(run_scenario)
