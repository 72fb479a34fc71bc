"""B30, P45: a stripe that a restore has recovered is repaired, whichever regions the site of its lost group returns with.

The stripe has a group at site06, which the backup lacks. No site has room for that group until site06 is admitted again.
Trigger: it then lacks the stripe's region. With --control, it has the same regions.
"""
import os
import re
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    # The nodes of the admitted site never start, so its group is due for repair after the grace period.
    with start_federation(5, 'round_trip_ms = 4\nretention_period = "1s"\nrepair_grace_period = "20s"', get_site_settings) as federation:
        root = federation.write_files("survey", {"kept": os.urandom(300_000), "released": os.urandom(300_000)})
        federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        federation.run_command("site", "set", "site04", "--pledge", 0, site="site04", role="admin")
        backup_path = export_backup(federation, "before")
        federation.run_command("sim", "add-site", "--dir", federation.sim_directory, "site06", "--region=valley", "--region=north")
        host = federation.get_sites()["site06"]["host"]
        federation.run_command("unprotect", "survey:released", site="site01")
        assert wait_until(lambda: "delete_after" not in federation.run_json("stat", "survey:released", site="site01"), 60)
        federation.run_command("compact", "survey", site="site01")
        shutil.rmtree(root)
        federation.inject_fault("kill", "site06-core")
        restore_backup(federation, backup_path, "--source-only", deletes_replicas=True)
        federation.inject_fault("kill", "site06")

        def list_group_sites() -> list[str]:
            stripes = federation.list_rows("stripe", "list", site="site01", role="admin")
            return sorted({fragment["site"] for stripe in stripes for fragment in stripe["fragments"]})

        assert "site06" in list_group_sites()
        directory, token_path = federation.work_directory / "site06", federation.work_directory / "token"
        token_path.write_bytes(federation.run_command("site", "invite", "site06", site="site01", role="admin").stdout)
        federation.run_command(
            "--profile", directory / "admin", "site", "join", "--token-file", token_path, "--config-dir", directory, "--host", host,
            "--region=valley", *["--region=north"] * IS_CONTROL, "--pledge", 0, "--allow-shared-device",
            *(f"--{kind}={directory}/{kind}{number}" for kind in ("metadata-disk", "disk") for number in (1, 2)))
        for site in federation.sites:
            if request := re.search(rb"site approve (\S+)", federation.run_command("site", "requests", site=site, role="admin").stdout):
                federation.run_command("site", "approve", request[1].decode(), site=site, role="admin")
        assert b"site06" in federation.run_command("site", "list", site="site01", role="admin").stdout

        federation.run_command("site", "set", "site04", "--pledge", "1GB", site="site04", role="admin")

        is_repaired = wait_until(lambda: "site06" not in list_group_sites(), 60)
        fsck = federation.run_command("fsck", site="site01", role="admin", check=False)
        check_promise(is_repaired, f"after 60 s the groups are at {list_group_sites()}, and fsck printed {fsck.stdout[-400:]!r}")


run_reproduction(run_scenario)
