"""P45, docs/guides/start.md: `protect PATH --region R` moves the copies of every version of PATH into R.

data/patients is saved in the wide region. data is renamed to run1, and the file is edited.
Trigger: a link data -> run1 remains. With --control there is no link.
The user narrows data/patients, and then run1/patients, as the refusal advises.
"""

import os

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4) + ['south'] * (number >= 4)}"


def run_scenario() -> None:
    with start_federation(get_site_settings=get_site_settings) as federation:
        root = federation.write_files("survey", {"data/patients/table": os.urandom(1000)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        snapshot_id = federation.run_json("protect", "survey:", site="site01")["snapshot_id"]
        (root / "data").rename(root / "run1")
        federation.write_files("survey", {"run1/patients/table": os.urandom(1000)})
        if not IS_CONTROL:
            (root / "data").symlink_to("run1")
        result = federation.run_command("protect", "survey:data/patients", "--region", "north", site="site01", check=False)
        federation.run_command("protect", "survey:run1/patients", "--region", "north", site="site01")
        regions = [row["region"] for row in federation.list_rows("find", "survey:", "--snapshot", snapshot_id, site="site01")]
        check_promise(regions == ["north"], f"the copy of data/patients/table is in {regions} after both narrowings: {result.stderr!r}")


run_reproduction(run_scenario)
