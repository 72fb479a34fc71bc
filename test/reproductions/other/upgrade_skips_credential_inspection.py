"""P64: an agent neither indexes nor serves a fedstore credential.

Trigger: cbb6760 (FEDSTORE_V2_BINARY) has indexed an unused token in UTF-16, and then every node is upgraded. All
other commands follow the upgrade. With --control, the token is written after the upgrade.
"""
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(5, binary=os.environ["FEDSTORE_V2_BINARY"]) as federation:
        token = federation.run_command("user", "add", "alice", site="site01", role="admin").stdout.decode().encode("utf-16")
        root = federation.write_files("lab", {"README": b"lab"} | ({} if IS_CONTROL else {"alice.token": token}))
        federation.run_command("publish", root, "--name", "lab", site="site01")
        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        for site in federation.sites:
            federation.inject_fault("kill", site)
            federation.inject_fault("start", site)
        if not wait_until(lambda: federation.run_json("status", site="site01", role="admin")["federation_version"] == 3, 60):
            raise RuntimeError("version 3 is not active after 60 s")
        if IS_CONTROL:
            federation.write_files("lab", {"alice.token": token})

        print(federation.run_json("publish", root, "--name", "lab", site="site01"))
        is_indexed = federation.run_command("stat", "lab:alice.token", site="site01", check=False).returncode == 0
        print(federation.run_command("protect", "lab:", site="site01", check=False))
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "lab:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        served_sources = [
            source for source in ("auto", "origin", "durable")
            if federation.run_command("cat", "study:lab/alice.token", "--source", source, site="site02", check=False).stdout == token
        ]
        check_promise(not is_indexed and not served_sources, f"the token is indexed: {is_indexed}; a grantee reads it from {served_sources}")


run_reproduction(run_scenario)
