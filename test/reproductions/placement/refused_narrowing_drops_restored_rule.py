"""B30, P45, P46: after a restore that has carried a narrowing over, repair writes none of its data outside the region.

Release cbb6760 narrows `patients` after the backup, which deletes the wide stripe, so the agent has no record of that.
Trigger: after the restore, `protect --region` is repeated and refused for lack of room. With --control, it is not repeated.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until
from restore_runbook import export_backup, restore_backup


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(7, get_site_settings=get_site_settings, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        root = federation.write_files("survey", {"patients/a": os.urandom(200_000), "other": os.urandom(100)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")
        [stripe] = federation.list_rows("stripe", "list", site="site01", role="admin")

        def list_outside_holders() -> list[str]:
            return sorted({path.parts[-5] for path in federation.sim_directory.glob(f"sites/site0[567]/*/fragments/0/{stripe['id']}")})

        assert list_outside_holders()
        backup_path = export_backup(federation, "earlier")
        federation.run_command("protect", "survey:patients", "--region", "north", site="site01")
        assert not list_outside_holders()
        federation.run_command("site", "set", "site04", "--pledge", 0, site="site04", role="admin")
        federation.run_command("sim", "down", "--dir", federation.sim_directory)
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        federation.run_command("sim", "up", "--dir", federation.sim_directory)
        restore_backup(federation, backup_path)
        if not IS_CONTROL:
            result = federation.run_command("protect", "survey:patients", "--region", "north", site="site01", check=False)
            print(f"protect exited with code {result.returncode}: {result.stderr[-300:]!r}")
            assert result.returncode

        wait_until(list_outside_holders, 45)
        check_promise(not list_outside_holders(), f"repair has written stripe {stripe['id']}, with patients/a, to {list_outside_holders()}")


run_reproduction(run_scenario)
