"""P137, P36: the backup's copies are readable after its restore, if their stripe was kept for it and can be decoded.

After the backup four sites join, and a compaction merges the stripe into one that uses them. Its source stays for the exported backup.
Trigger: a repair has first moved one group of the source to a later site. With --control, there is no repair.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup

LATER_SITES = ["site06", "site07", "site08", "site09"]


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number >= 2)}"


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nrepair_grace_period = "15s"', get_site_settings) as federation:
        def list_holders() -> dict[int, list[str]]:
            rows = federation.list_rows("stripe", "list", site="site01", role="admin")
            return {row["id"]: sorted({fragment["site"] for fragment in row["fragments"]}) for row in rows}

        content = os.urandom(15_000_000)
        root = federation.write_files("survey", {"a": content})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.write_files("survey", {"b": os.urandom(15_000_000)})
        federation.run_command("protect", "survey:", site="site01")
        backup_path = export_backup(federation, "before")
        source_id = min(list_holders())
        for site in LATER_SITES:
            federation.run_command("sim", "add-site", site, "--dir", federation.sim_directory, "--region=valley", "--region=north")
        if not IS_CONTROL:
            federation.inject_fault("kill", "site05-store")
            assert wait_until(lambda: "site05" not in list_holders()[source_id], 90)
            federation.inject_fault("start", "site05-store")
            assert wait_until(lambda: not list(federation.get_site_directory("site05").glob("*/fragments/*/*")), 60)
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["durable_writes_ready"], 60)
        compact = federation.run_command("compact", "survey", "--timeout", "10s", site="site01", check=False)
        print(f"compact exited with code {compact.returncode}: {compact.stderr[-200:]!r}; stripes: {list_holders()}")
        shutil.rmtree(root)
        for site in LATER_SITES:
            federation.inject_fault("kill", f"{site}-core")
        restore_backup(federation, backup_path, "--source-only")

        result = federation.run_command("cat", "survey:a", "--snapshot", 1, "--timeout", "20s", site="site01", check=False)
        source_sites = sorted({path.parts[-5] for path in federation.sim_directory.glob(f"sites/*/*/fragments/*/{source_id}")})
        print(f"stripes: {list_holders()}; stripe {source_id} is on the disks of {source_sites}")
        check_promise(result.stdout == content, f"cat exited with code {result.returncode}: {result.stderr[-300:]!r}")


run_reproduction(run_scenario)
