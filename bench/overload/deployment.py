"""Sets up this machine's part of a federation."""

from __future__ import annotations

import io
import os
import random
import re
import subprocess
import tarfile
import time

from environment import (
    DATA_DIRECTORY, FEDSTORE, HOSTS, INDEX_IN_SITE, LOG_DIRECTORY, MACHINE_INDEX, SITE_COUNT, SITE_INDEX, STATE_DIRECTORY,
    exchange_client, get_site_name, list_local_numbers, require_command, run_command, run_concurrently, wait_for_all_machines,
)

PROBE_CONTENT = random.Random(1).randbytes(4096)
JOIN_TIMEOUT_SECONDS = 300


def start_node(role: str, name: str) -> None:
    log_directory = STATE_DIRECTORY if role == "agent" else LOG_DIRECTORY
    with open(log_directory / f"machine{MACHINE_INDEX}-{name}.log", "ab") as log:
        command = [FEDSTORE, "serve", role, "--config", str(STATE_DIRECTORY / f"config/{name}.toml")]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    with open(STATE_DIRECTORY / "pids", "a") as pids:
        print(process.pid, file=pids)


def list_node_flags() -> list[str]:
    flags = [f"--host={HOSTS[MACHINE_INDEX]}", "--listen-host=0.0.0.0", "--allow-shared-device", "--metrics-address=127.0.0.1:7410"]
    flags += [f"--metadata-disk={STATE_DIRECTORY}/metadata{number}" for number in (1, 2)]
    return flags + [f"--disk={STATE_DIRECTORY}/disk{number}" for number in range(1, 11)]


def start_site(pledge: str, *command: str, stdin: bytes = b"") -> None:
    flags = [f"--config-dir={STATE_DIRECTORY}/config", "--region=all", f"--pledge={pledge}"]
    if declared_mbit := os.environ.get("DECLARED_MBIT"):
        flags.append(f"--link-mbit={declared_mbit}")
    require_command("admin", *command, *list_node_flags(), *flags, stdin=stdin)
    for role in ("core", "gateway", "store"):
        start_node(role, role)


def join_federation(pledge: str) -> None:
    if SITE_INDEX == 0:
        start_site(pledge, "init", "--site", get_site_name(0))
        for index in range(1, SITE_COUNT):
            exchange_client.put_value(f"token{index}", require_command("admin", "site", "invite", get_site_name(index)))
    else:
        token = exchange_client.wait_for_value(f"token{SITE_INDEX}")
        time.sleep(SITE_INDEX)
        start_site(pledge, "site", "join", "--token-file=-", stdin=token)
    deadline = time.time() + JOIN_TIMEOUT_SECONDS
    while len(run_command("admin", "site", "list", "--json", "--timeout=3s").stdout.splitlines()) < SITE_COUNT:
        if time.time() > deadline:
            raise TimeoutError(f"fewer than {SITE_COUNT} sites have joined after {JOIN_TIMEOUT_SECONDS} s")
        for request in re.findall(rb"site approve (\S+)", run_command("admin", "site", "requests", "--timeout=3s").stdout):
            run_command("admin", "site", "approve", request.decode())  # Another site may have completed it.
        time.sleep(1)


def start_servers(pledge: str) -> None:
    """Start a core, a gateway and a store on a site's first machine, and a store on each other."""
    (STATE_DIRECTORY / "config").mkdir(parents=True)
    if INDEX_IN_SITE == 0:
        join_federation(pledge)
        profile = io.BytesIO()
        with tarfile.open(fileobj=profile, mode="w") as archive:
            archive.add(STATE_DIRECTORY / "admin", "admin")
        exchange_client.put_value(f"profile{SITE_INDEX}", profile.getvalue())
    else:
        with tarfile.open(fileobj=io.BytesIO(exchange_client.wait_for_value(f"profile{SITE_INDEX}"))) as archive:
            archive.extractall(STATE_DIRECTORY)
        flags = [f"--name=store{INDEX_IN_SITE}", "--port=7402", f"--config={STATE_DIRECTORY}/config/store.toml"]
        require_command("admin", "site", "add-node", "store", *flags, *list_node_flags())
        start_node("store", "store")
    wait_for_all_machines("servers")


def add_owner(name: str) -> None:
    require_command(name, "login", "--token-file=-", stdin=require_command("admin", "user", "add", name))
    flags = [f"--publish-root={DATA_DIRECTORY}", f"--state-dir={STATE_DIRECTORY}/{name}-agent", f"--config={STATE_DIRECTORY}/config/{name}.toml"]
    require_command(name, "agent", "enroll", f"--name={name}-agent", *flags)
    start_node("agent", name)


def start_agents(owner_count: int) -> None:
    """Give each of a site's owners an agent, and save the file that the previous site's probe reads."""
    directory = DATA_DIRECTORY / f"probe{SITE_INDEX}"
    directory.mkdir(parents=True)
    run_concurrently(lambda number: add_owner(f"user{number}"), list_local_numbers(owner_count), 8)
    if INDEX_IN_SITE == 0:
        add_owner("prober")
        (directory / "file").write_bytes(PROBE_CONTENT)
        require_command("prober", "publish", directory, "--name", directory.name)
        require_command("prober", "project", "create", f"grants{SITE_INDEX}")
    wait_for_all_machines("agents")
    if INDEX_IN_SITE == 0:
        require_command("prober", "protect", f"{directory.name}:")
        require_command("prober", "grant", directory.name, f"prober@{get_site_name(SITE_INDEX - 1)}")
    wait_for_all_machines("probes")
