"""P13, P146, B8, B20: a stripe that `core restore` has recovered from a compaction is repaired like any other.

A site with one of its groups is destroyed and declared lost. After the time for a repair, two more sites stop.
Trigger: the restored backup precedes the compaction. With --control, it follows the compaction.
"""
import os

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup

OWNER_SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=7) as federation:
        for name in ("a", "b"):
            root = federation.write_files("survey", {name: os.urandom(100_000)})
            federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
            federation.run_command("protect", "survey:", site=OWNER_SITE)
        backup_path = export_backup(federation, "before-compaction")
        federation.run_command("compact", "survey", site=OWNER_SITE)
        if IS_CONTROL:
            backup_path = export_backup(federation, "after-compaction")
        restore_backup(federation, backup_path, "--source-only")
        federation.run_command("fsck", site=OWNER_SITE, role="admin")

        def list_group_sites() -> list[str]:
            [stripe] = federation.list_rows("stripe", "list", site=OWNER_SITE, role="admin")
            return sorted({fragment["site"] for fragment in stripe["fragments"]} - {OWNER_SITE})

        def get_degraded_count() -> int:
            return int(federation.run_json("status", site=OWNER_SITE, role="admin")["stripes"]["degraded"])

        lost_site, *later_sites = list_group_sites()[:3]
        federation.inject_fault("destroy", lost_site)
        assert wait_until(
            lambda: federation.run_command("site", "declare-lost", lost_site, site=OWNER_SITE, role="admin", check=False).returncode == 0, 40)
        wait_until(lambda: lost_site not in list_group_sites() and get_degraded_count() == 0, 45)
        status = federation.run_json("status", site=OWNER_SITE, role="admin")

        for site in later_sites:
            federation.inject_fault("destroy", site)
        output_directory = federation.create_output_directory()
        result = federation.run_command(
            "fetch", "survey:", output_directory, "--source", "durable", "--timeout", "20s", site=OWNER_SITE, check=False)
        check_promise(
            status["stripes"]["degraded"] == 0 and hash_tree(output_directory) == hash_tree(root),
            f"45 s after declare-lost, stripes were {status['stripes']}, repair {status['repair']} and warnings {status['warnings']}; "
            f"after two more site losses, fetch exited with code {result.returncode}: {result.stderr[-200:]!r}")


run_reproduction(run_scenario)
