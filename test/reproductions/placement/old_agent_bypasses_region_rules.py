"""P45, P46, B30, P153: under federation version 3, `--region` exits 0 only if the region is enforced.

The servers and the client are current. Trigger: the agent is still that of 35c7da3, which the runbook upgrades last.
With --control, the agent is upgraded too. FEDSTORE_PREVIOUS_BINARY names the binary of 35c7da3.
"""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

NORTH_SITES = {"site01", "site02", "site03", "site04"}


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    with start_federation(6, get_site_settings=get_site_settings, binary=os.environ["FEDSTORE_PREVIOUS_BINARY"]) as federation:
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        for site in federation.sites:
            for role in ["store", "gateway", "core"] + ["agent"] * IS_CONTROL:
                federation.inject_fault("kill", f"{site}-{role}")
                federation.inject_fault("start", f"{site}-{role}")
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 3, 60)
        time.sleep(5)

        def run_as_owner(*arguments: object, check: bool = True) -> int:
            return federation.run_command(*arguments, site="site01", check=check).returncode

        def save_file(collection: str, path: str, *publish_flags: str) -> Path:
            root = federation.write_files(collection, {path: os.urandom(1000)})
            run_as_owner("publish", root, "--name", collection, *publish_flags)
            run_as_owner("protect", f"{collection}:")
            return root

        known_stripe_ids: set[int] = set()
        violations = []

        def check_new_stripes(description: str) -> None:
            for stripe in federation.list_rows("stripe", "list", site="site01", role="admin"):
                outside_sites = {fragment["site"] for fragment in stripe["fragments"]} - NORTH_SITES
                if stripe["id"] not in known_stripe_ids and outside_sites:
                    violations.append(f"{description}, but stripe {stripe['id']} is at {sorted(outside_sites)}")
                known_stripe_ids.add(stripe["id"])

        root = save_file("narrowed", "a")
        if run_as_owner("publish", root, "--name", "narrowed", "--region", "north", check=False) == 0:
            check_new_stripes("publish --region north exited 0")
        known_stripe_ids.update(row["id"] for row in federation.list_rows("stripe", "list", site="site01", role="admin"))

        root = save_file("widened", "a", "--region", "north")
        run_as_owner("publish", root, "--name", "widened", "--region", "valley", check=False)
        save_file("widened", "a")
        check_new_stripes("a collection with a stripe had the region north")

        run_as_owner("publish", federation.write_files("ruled", {"patients/a": b"first"}), "--name", "ruled")
        if run_as_owner("protect", "ruled:patients", "--region", "north", check=False) == 0:
            save_file("ruled", "patients/a")
            check_new_stripes("protect PATH --region north exited 0 for the previous version")
        check_promise(not violations, "; ".join(violations))


run_reproduction(run_scenario)
