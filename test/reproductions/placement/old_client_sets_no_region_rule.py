"""P46, P153: after `protect --region` has exited 0, the region binds later versions.

Trigger: the servers are current, but both the agent and the client are of 35c7da3. With --control, the client is current.
FEDSTORE_PREVIOUS_BINARY names the binary of 35c7da3.
"""
import os
import time
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

NORTH_SITES = {"site01", "site02", "site03", "site04"}


def get_site_settings(number: int) -> str:
    return f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}"


def run_scenario() -> None:
    previous_binary, current_binary = Path(os.environ["FEDSTORE_PREVIOUS_BINARY"]), Path(os.environ["FEDSTORE_BINARY"])
    with start_federation(6, get_site_settings=get_site_settings, binary=str(previous_binary)) as federation:
        federation.binary = current_binary
        for site in federation.sites:
            for role in ["store", "gateway", "core"]:
                federation.inject_fault("kill", f"{site}-{role}")
                federation.inject_fault("start", f"{site}-{role}")
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 3, 60)
        time.sleep(5)

        federation.binary = current_binary if IS_CONTROL else previous_binary
        federation.run_command("publish", federation.write_files("survey", {"a": b"first"}), "--name", "survey", site="site01")
        if federation.run_command("protect", "survey:", "--region", "north", site="site01", check=False).returncode != 0:
            return
        federation.run_command("publish", federation.write_files("survey", {"a": b"second"}), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:", site="site01")

        federation.binary = current_binary
        stripes = federation.list_rows("stripe", "list", site="site01", role="admin")
        outside_sites = {fragment["site"] for stripe in stripes for fragment in stripe["fragments"]} - NORTH_SITES
        check_promise(not outside_sites, f"protect --region north exited 0, but a later version is at {sorted(outside_sites)}")


run_reproduction(run_scenario)
