"""P137, P36: the backup's copies are readable after its restore, if their stripe can be decoded.

After the backup a repair moves one group of a stripe, and a compaction merges it into a stripe at other sites. The source stays for the backup.
Trigger: those sites are declared lost, and their stores answer the restore. With --control, their stores are stopped.
"""
import os
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup

LOST_SITES = ["site06", "site07", "site08", "site09"]


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number >= 2)}"


def run_scenario() -> None:
    with start_federation(5, 'round_trip_ms = 4\nrepair_grace_period = "15s"', get_site_settings) as federation:
        def list_holders() -> dict[int, list[str]]:
            rows = federation.list_rows("stripe", "list", site="site01", role="admin")
            return {row["id"]: sorted({fragment["site"] for fragment in row["fragments"]}) for row in rows}

        def add_site(site: str) -> None:
            federation.run_command("sim", "add-site", site, "--dir", federation.sim_directory, "--region=valley", "--region=north")

        contents = {name: os.urandom(15_000_000) for name in "ab"}
        root = federation.write_files("survey", {"a": contents["a"]})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.write_files("survey", {"b": contents["b"]})
        federation.run_command("protect", "survey:", site="site01")
        for site in LOST_SITES[:3]:
            add_site(site)
        backup_path = export_backup(federation, "before")
        source_id = min(list_holders())
        add_site(LOST_SITES[3])
        # The moved group goes to the site that the backup lacks.
        later_sites = federation.get_sites()

        def set_pledges(pledge: str) -> None:
            for site in LOST_SITES[:3]:
                federation.run_command("--profile", later_sites[site]["admin_profile"], "site", "set", site, "--pledge", pledge)

        set_pledges("0")
        federation.inject_fault("kill", "site05-store")
        assert wait_until(lambda: "site05" not in list_holders()[source_id], 90)
        federation.inject_fault("start", "site05-store")
        assert wait_until(lambda: not list(federation.get_site_directory("site05").glob("*/fragments/*/*")), 60)
        set_pledges("10GB")
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["durable_writes_ready"], 60)
        compact = federation.run_command("compact", "survey", "--timeout", "10s", site="site01", check=False)
        print(f"compact exited with code {compact.returncode}: {compact.stderr[-200:]!r}; stripes: {list_holders()}")
        federation.run_command("site", "set", "site05", "--pledge", 0, site="site05", role="admin")  # No repair moves a group back.
        shutil.rmtree(root)
        federation.inject_fault("partition", ",".join(LOST_SITES))
        for site in LOST_SITES:
            assert wait_until(lambda: federation.run_command("site", "declare-lost", site, site="site01", role="admin", check=False).returncode == 0, 60)
            federation.inject_fault("kill", site if IS_CONTROL else f"{site}-core")
        federation.inject_fault("heal")
        restore_backup(federation, backup_path, "--source-only")

        print(f"stripes after the restore: {list_holders()}")
        for name, content in contents.items():
            result = federation.run_command("cat", f"survey:{name}", "--snapshot", 2, "--timeout", "20s", site="site01", check=False)
            check_promise(result.stdout == content, f"cat exited with code {result.returncode}: {result.stderr[-300:]!r}; stripes: {list_holders()}")


run_reproduction(run_scenario)
