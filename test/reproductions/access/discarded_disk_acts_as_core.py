"""P104: one discarded disk gives no access to the federation.

Trigger: a metadata disk is replaced and not erased. While its site's core is stopped, a core starts from only that disk.
With --control, the disk is erased.
"""
import os
import re
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        federation.inject_fault("kill", "site05-core")
        disk = next(disk for disk in federation.sites["site05"]["disks"] if disk["holds"] == "metadata")
        discarded_directory = federation.work_directory / "discarded"
        discarded_directory.mkdir()
        if not IS_CONTROL:
            shutil.copytree(f"{disk['path']}/core", discarded_directory / "core")
        federation.inject_fault("wipe-disk", "site05", disk["id"])
        config = (federation.get_site_directory("site05") / "config/core.toml").read_text()
        config = re.sub(r"spare_directories = \[[^]]*\]", "", config)
        config = re.sub(r"(?<=state_directories = )\[[^]]*\]", str([str(discarded_directory / "core")]), config)
        config_path = federation.work_directory / "discarded.toml"
        config_path.write_text(config)
        name = "p" + os.urandom(16).hex()
        federation.run_command("project", "create", name, site="site01")

        def has_received_name() -> bool:
            try:
                return any(name.encode() in path.read_bytes() for path in discarded_directory.rglob("*") if path.is_file())
            except FileNotFoundError:
                return False

        with federation.start_command("serve", "core", "--config", config_path) as core:
            try:
                check_promise(not wait_until(has_received_name, 30), "the core on the discarded disk received later metadata")
            finally:
                core.kill()


run_reproduction(run_scenario)
