"""Expected: users work with only an HTTP proxy. A lone fetch through a proxy that admits dozens of connections must complete.

Kind: hang

Trigger: one user fetches a project of three collections, in which some files are read from the origins and others, which have changed
since, from their copies. tinyproxy has MaxClients 48; its default of 100 fails in some runs with four collections. The fetch fills the proxy with
the optional subflows of sessions that it no longer uses, cannot connect to a store or key holder, and exits 4 after 60 s without
progress. Every node is healthy. With --control, MaxClients is 1000.

Cause: clientSession.addSubflows in internal/network/multipath/pool.go opens up to 512 connections whatever the route is, and an idle session
keeps them for clientIdleTimeout, 90 s, which exceeds the fetch's timeout. A failed required dial frees none. Close idle sessions and optional
subflows when a dial through a proxy fails or is slow, and lower the pool's capacity then.
"""
import os
import re
import shutil
import socket
import subprocess
from pathlib import Path

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation, wait_until

OWNER_SITES = ["site03", "site04", "site05"]
FILE_SIZE = 24 << 20
MAX_CLIENT_COUNT = 1000 if IS_CONTROL else 48


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 40") as federation:
        federation.run_command("project", "create", "study", site="site02")
        expected: dict[str, str] = {}
        for site in OWNER_SITES:
            name = f"data-{site}"
            root = federation.write_files(name, {"current": os.urandom(FILE_SIZE), "revised": os.urandom(FILE_SIZE)})
            expected |= {f"{name}/{path}": digest for path, digest in hash_tree(root).items()}
            federation.run_command("publish", root, "--name", name, site=site)
            federation.run_command("grant", "study", f"researcher@{site}", "--role", "manager", site="site02")
            federation.run_command("project", "add", "study", f"{name}:", site=site)
            federation.run_command("protect", f"{name}:revised", site=site)
            (root / "revised").write_bytes(b"a later version")
            federation.run_command("publish", root, "--name", name, site=site)

        # tinyproxy passes the connections to the simulator's proxy, which adds the delay of the links.
        profile = shutil.copytree(federation.sites["site02"]["user_profile"], federation.work_directory / "profile")
        settings = Path(profile, "profile.toml").read_text()
        upstream, port = re.findall(r"proxy = 'http://(.*)'", settings)[0], find_free_port()
        Path(profile, "profile.toml").write_text(settings.replace(upstream, f"127.0.0.1:{port}"))
        configuration = federation.work_directory / "tinyproxy.conf"
        configuration.write_text(f"Port {port}\nListen 127.0.0.1\nTimeout 600\nMaxClients {MAX_CLIENT_COUNT}\nUpstream http {upstream}\n")
        proxy = subprocess.Popen(["tinyproxy", "-d", "-c", configuration], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            assert wait_until(lambda: is_listening(port), 30)
            output_directory = federation.create_output_directory()
            result = federation.run_command("--profile", profile, "fetch", "study:", output_directory, check=False, timeout_seconds=220)
        finally:
            proxy.kill()
        check_promise(
            result.returncode == 0 and hash_tree(output_directory) == expected,
            f"the fetch exited {result.returncode}: {result.stderr.decode()[:420]}",
        )


run_reproduction(run_scenario)
