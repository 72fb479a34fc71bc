"""B30, P46: a restored path keeps the confirmed region that its backup has, and no fragment goes outside it.

A collection is saved with --region north between an older and a newer backup, by an agent of cbb6760.
Both are restored in turn, the older one without a replica.
Trigger: between the restores, the owner repeats the original `publish --region valley`. With --control, the owner does not.
"""
import contextlib
import os
import subprocess
import time
from collections.abc import Iterator

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(5, get_site_settings=lambda number: f"disk_count = 4\nregions = {['valley'] + ['north'] * (number <= 4)}") as federation:
        @contextlib.contextmanager
        def run_agent() -> Iterator[None]:
            config_path = federation.get_site_directory("site01") / "config/agent.toml"
            with subprocess.Popen([os.environ["FEDSTORE_V2_BINARY"], "serve", "agent", "--config", config_path], stderr=subprocess.DEVNULL) as agent:
                try:
                    yield
                finally:
                    agent.kill()

        federation.inject_fault("kill", "site01-agent")
        root = federation.write_files("survey", {"a": os.urandom(200_000)})
        with run_agent():
            federation.run_command("publish", root, "--name", "survey", "--region", "valley", site="site01")
            older_path = export_backup(federation, "older")
            federation.run_command("protect", "survey:", "--region", "north", site="site01")
        newer_path = export_backup(federation, "newer")
        restore_backup(federation, older_path, deletes_replicas=True)
        if not IS_CONTROL:
            with run_agent():
                federation.run_command("publish", root, "--name", "survey", "--region", "valley", site="site01")
        time.sleep(2)
        restore_backup(federation, newer_path)
        federation.write_files("survey", {"a": os.urandom(200_000)})
        with run_agent():
            federation.run_command("protect", "survey:", site="site01")
        region = federation.run_json("stat", "survey:a", site="site01")["region"]
        outside = [path.name for path in federation.get_site_directory("site05").glob("*/fragments/*/*")]
        check_promise(region == "north" and not outside, f"the copy has region {region!r}; site05, outside north, has fragments {outside}")


run_reproduction(run_scenario)
