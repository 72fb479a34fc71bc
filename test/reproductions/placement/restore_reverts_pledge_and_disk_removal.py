"""A site's pledge and repair budget hold, and a removed disk takes no fragment, also after a restore.

Trigger: the backup precedes `site set` and `disk remove`. With --control, it follows them.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup

SITE = "site03"


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        def save_collection(name: str) -> None:
            root = federation.write_files(name, {"file": os.urandom(3 << 20)})
            federation.run_command("publish", root, "--name", name, site="site01")
            federation.run_command("protect", f"{name}:", site="site01")

        def get_limits() -> dict[str, object]:
            sites = federation.run_json("status", site=SITE, role="admin")["sites"]
            site = next(site for site in sites if site["name"] == SITE)
            return {key: site[key] for key in ("pledged_bytes", "repair_mbit")}

        save_collection("first")
        backup_path = export_backup(federation, "before")
        disk = max(federation.list_rows("disk", "list", site=SITE, role="admin"), key=lambda row: int(row["used_bytes"]))
        federation.run_command("site", "set", SITE, "--pledge", "700MiB", "--repair-mbit", "7", site=SITE, role="admin")
        federation.run_command("disk", "remove", disk["id"], site=SITE, role="admin")
        expected_limits = get_limits()
        restore_backup(federation, export_backup(federation, "after") if IS_CONTROL else backup_path)
        for number in range(3):
            save_collection(f"later{number}")
        federation.run_command("cat", "first:file", "--source", "durable", site="site01")
        problems = []
        if (actual_limits := get_limits()) != expected_limits:
            problems.append(f"the limits are {actual_limits}, expected {expected_limits}")
        if fragments := [path for path in Path(disk["path"]).glob("fragments/*/*") if path.is_file()]:
            problems.append(f"the removed disk has {len(fragments)} fragments")
        check_promise(not problems, "; ".join(problems))


run_reproduction(run_scenario)
