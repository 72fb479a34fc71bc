"""B30, P46: a restored collection keeps the region that its backup has, and no fragment goes outside it.

All five sites are in valley and in north. A collection is published in north and saved between an older and a newer
backup, by an agent of cbb6760. Both are restored in turn, the older one without a replica. site06 then joins only valley.
Trigger: between the restores, the owner repeats `publish`, without --region. With --control, the owner does not publish.
"""
import contextlib
import os
import subprocess
import time
from collections.abc import Iterator

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation
from restore_runbook import export_backup, restore_backup


def run_scenario() -> None:
    with start_federation(5, get_site_settings=lambda _: 'disk_count = 4\nregions = ["valley", "north"]') as federation:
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
        older_path = export_backup(federation, "older")
        with run_agent():
            federation.run_command("publish", root, "--name", "survey", "--region", "north", site="site01")
            federation.run_command("protect", "survey:", site="site01")
        newer_path = export_backup(federation, "newer")
        restore_backup(federation, older_path, deletes_replicas=True)
        if not IS_CONTROL:
            with run_agent():
                federation.run_command("publish", root, "--name", "survey", site="site01")
        time.sleep(2)
        restore_backup(federation, newer_path)
        federation.run_command("sim", "add-site", "--dir", federation.sim_directory, "site06", "--region=valley")
        federation.write_files("survey", {"a": os.urandom(200_000)})
        with run_agent():
            federation.run_command("protect", "survey:", site="site01")
        region = federation.run_json("stat", "survey:a", site="site01")["region"]
        outside = [path.name for path in federation.get_site_directory("site06").glob("*/fragments/*/*")]
        check_promise(region == "north" and not outside, f"the copy has region {region!r}; site06, outside north, has fragments {outside}")


run_reproduction(run_scenario)
