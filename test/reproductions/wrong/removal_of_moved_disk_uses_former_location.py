"""P143, P144, P104: `disk remove --config` deletes the disk's present path, and empties no disk of another store.

Trigger: two disks exchange their paths while their store is stopped, and the removal of one starts before the store
does; then the configuration of a second store is given for a disk of the first. With --control, neither happens.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


def run_scenario() -> None:
    with start_federation() as federation:
        federation.run_command("publish", federation.write_files("data", {"a": os.urandom(2_000_000)}), "--name", "data", site="site01")
        federation.run_command("protect", "data:", site="site01")
        moved = next(row for row in federation.list_rows("disk", "list", "--all", site="site01", role="admin") if row["used_bytes"])
        site, moved_path = moved["site"], moved["path"]
        other = next(row for row in federation.list_rows("disk", "list", site=site, role="admin") if row["id"] != moved["id"])
        config_path, machine = federation.get_site_directory(site) / "config" / "store.toml", federation.work_directory / "second-machine"

        federation.inject_fault("kill", f"{site}-store")
        if not IS_CONTROL:
            for source, target in ((moved_path, machine), (other["path"], moved_path), (machine, other["path"])):
                os.rename(source, target)
            moved_path = other["path"]
        with federation.start_command("disk", "remove", moved["id"], "--config", config_path, site=site, role="admin") as removal:
            time.sleep(2)
            federation.inject_fault("start", f"{site}-store")
            assert removal.wait(120) == 0, removal.communicate()
        failures = ["the removed disk's path is still configured"] * (f"{moved_path}" in config_path.read_text())

        if not IS_CONTROL:
            machine.mkdir()
            federation.run_command(
                "site", "add-node", "store", "--name", "store2", "--host", federation.sites[site]["host"], "--port", 7502,
                "--allow-shared-device", "--config", machine / "store.toml", "--disk", machine / "disk1", "--disk", machine / "disk2",
                "--metadata-disk", machine / "metadata1", "--metadata-disk", machine / "metadata2", site=site, role="admin",
            )  # fmt: skip
            result = federation.run_command(
                "disk", "remove", other["id"], "--config", machine / "store.toml", "--timeout", "20s", site=site, role="admin", check=False)
            states = [row["state"] for row in federation.list_rows("disk", "list", site=site, role="admin") if row["id"] == other["id"]]
            if states != ["up"]:
                failures.append(f"with another store's configuration, the exit code is {result.returncode} and the disk's states are {states}")
        check_promise(not failures, "; ".join(failures))


run_reproduction(run_scenario)
