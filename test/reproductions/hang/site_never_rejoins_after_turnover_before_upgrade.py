"""B8, G1, P15, P21: a site returns on its own schedule, also if the other sites have been replaced during its absence.

site05 stops. Five sites join, and site01 to site04 leave, each with exit code 0, and erase their disks. site05 then starts
with its disks intact. It must rejoin, and its user must read the copy that was saved before. With --control, site01 stays.
The sites are replaced under cbb6760, and all are upgraded before site05 starts.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5, settings='round_trip_ms = 4\nrepair_grace_period = "15s"', binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        root = federation.write_files("survey", {"a": os.urandom(100_000)})
        federation.run_command("publish", root, "--name", "survey", site="site05")
        federation.run_command("protect", "survey:", site="site05")
        federation.inject_fault("kill", "site05")
        for number in range(6, 11):
            federation.run_command("sim", "add-site", f"site{number:02d}", "--dir", federation.sim_directory)
        federation.sites = federation.get_sites()
        for site in ["site04", "site03", "site02"] + ["site01"] * (not IS_CONTROL):
            federation.run_command("site", "leave", site, "--timeout", "120s", site=site, role="admin")
            federation.inject_fault("destroy", site)
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        for site in [f"site{number:02d}" for number in range(6, 11)] + ["site01"] * IS_CONTROL:
            federation.inject_fault("kill", site)
            federation.inject_fault("start", site)
        federation.inject_fault("start", "site05")

        def get_state() -> str:
            sites = federation.list_rows("site", "list", site="site06", role="admin")
            return str(next(site["state"] for site in sites if site["name"] == "site05"))

        wait_until(lambda: get_state() == "up", 60, 3)
        resume = federation.run_command("site", "resume", "site05", "--timeout", "10s", site="site05", role="admin", check=False)
        output_directory = federation.create_output_directory()
        fetch = federation.run_command(
            "fetch", "survey:", output_directory, "--source", "durable", "--timeout", "20s", site="site05", check=False
        )
        check_promise(
            get_state() == "up" and hash_tree(output_directory) == hash_tree(root),
            f"site05 is {get_state()}; site resume exited with code {resume.returncode}, "
            f"and fetch with code {fetch.returncode}: {fetch.stderr[-200:]!r}",
        )


run_reproduction(run_scenario)
