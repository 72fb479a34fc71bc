"""P41, P146, B8: an accepted write leaves room to repair the loss of any two sites.

Eight sites have equal pledges. The only store of site08 is killed and declared lost before the first write.
An owner protects files until the first refusal, and then two sites are lost. With --control, all of site08 is declared lost.
"""
import os
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

FILE_SIZE = 4_000_000
REPAIR_TIMEOUT_SECONDS = 90


def run_scenario() -> None:
    with start_federation(site_count=8, get_site_settings=lambda number: 'disk_count = 4\npledge = "32MiB"') as federation:
        def get_status() -> Any:
            return federation.run_json("status", site="site01", role="admin")

        if IS_CONTROL:
            federation.inject_fault("destroy", "site08")
            federation.run_command("site", "declare-lost", "site08", site="site01", role="admin")
        else:
            store = federation.list_rows("disk", "list", site="site08", role="admin")[0]["store"]
            federation.inject_fault("kill", "site08-store")
            assert wait_until(
                lambda: federation.run_command("node", "declare-lost", store, site="site08", role="admin", check=False).returncode == 0, 60)
        assert wait_until(lambda: get_status()["durable_writes_ready"], 90)

        federation.run_command("publish", federation.write_files("survey", {"empty": b""}), "--name", "survey", site="site01")
        for file_count in range(100):
            federation.write_files("survey", {f"file{file_count}": os.urandom(FILE_SIZE)})
            result = federation.run_command("protect", f"survey:file{file_count}", site="site01", check=False)
            if result.returncode:
                break
        assert result.returncode == 6, result.stderr
        print(f"{file_count} files were accepted, then: {result.stderr[-300:]!r}")

        for site in ("site06", "site07"):
            federation.inject_fault("destroy", site)
        for site in ("site06", "site07"):
            federation.run_command("site", "declare-lost", site, site="site01", role="admin")

        def is_repaired() -> bool:
            status = get_status()
            return bool(status["repair"]["repaired_group_count"] > 0 and status["stripes"]["degraded"] == 0)

        has_margin = wait_until(is_repaired, REPAIR_TIMEOUT_SECONDS, 2)
        status = get_status()
        check_promise(
            has_margin,
            f"{file_count} files were accepted; {REPAIR_TIMEOUT_SECONDS} s after the loss of two sites, by_margin is "
            f"{status['stripes']['by_margin']}, used_bytes are {[site['used_bytes'] for site in status['sites']]}, "
            f"and repair is {status['repair']}",
        )


run_reproduction(run_scenario)
