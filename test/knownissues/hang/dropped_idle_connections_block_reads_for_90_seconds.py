"""Expected: within 60 s of the last fault every running site fetches. After a firewall has lost its state once, a read must succeed within 60 s.

Kind: hang

Trigger: rclone reads many small objects through S3. A NAT or proxy in front of the gateway then silently drops its open connections, once, and
passes all new ones. Every GET of a small object from that origin gets 503 for 90 s, although all nodes are healthy. A Go client has the same
pools. With --control, the connections are reset instead.

Cause: getBulkPool in internal/network/transport/bulk_client.go keeps up to 64 idle connections for each target. Each retry takes the next dead
one and waits 10 s for it, until bulkIdleTimeout removes the rest. Close the target's idle connections when a request on a reused one times out.
"""
import contextlib
import os
import re
import socket
import subprocess
import threading
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

RECOVERY_SECONDS = 60


class DroppingRelay:
    """Relays TCP connections to upstream_address, and can end those that are open."""

    def __init__(self, upstream_address: str) -> None:
        host, port = upstream_address.split(":")
        self.upstream, self.listener = (host, int(port)), socket.create_server(("127.0.0.1", 0), backlog=512)
        self.sockets: list[socket.socket] = []
        self.dropped: set[socket.socket] = set()
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            pair = [self.listener.accept()[0], socket.create_connection(self.upstream)]
            self.sockets += pair
            for ends in (pair, pair[::-1]):
                threading.Thread(target=self.copy_bytes, args=ends, daemon=True).start()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if source not in self.dropped:
                    destination.sendall(data)
        if source not in self.dropped:
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)

    def end_connections(self, is_silent: bool) -> None:
        for connection in list(self.sockets):
            if is_silent:
                self.dropped.add(connection)
            else:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 60") as federation:
        root = federation.write_files("survey", {f"{number}.csv": b"row %d\n" % number for number in range(500)})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        federation.run_command("grant", "survey", "researcher@site02", site="site01")
        configuration = federation.get_site_directory("site02") / "config" / "gateway.toml"
        upstream = re.findall(r"^proxy = 'http://(.*)'", configuration.read_text(), re.MULTILINE)[0]
        relay = DroppingRelay(upstream)
        configuration.write_text(configuration.read_text().replace(upstream, f"127.0.0.1:{relay.listener.getsockname()[1]}"))
        federation.inject_fault("kill", "site02-gateway")
        federation.inject_fault("start", "site02-gateway")
        assert wait_until(lambda: federation.run_command("s3", "credentials", site="site02", check=False).returncode == 0, 60)
        keys = federation.run_json("s3", "credentials", site="site02")
        remote = dict(TYPE="s3", PROVIDER="Other", ENDPOINT=keys["endpoint"], ACCESS_KEY_ID=keys["access_key_id"], SECRET_ACCESS_KEY=keys["secret_access_key"])
        environment = {"PATH": os.environ["PATH"]} | {f"RCLONE_CONFIG_FED_{name}": value for name, value in remote.items()}
        copy_command = ["rclone", "--ca-cert", keys["ca_file"], "copy", "--transfers", "128", "fed:survey", federation.create_output_directory()]
        subprocess.run(copy_command, env=environment, check=True, capture_output=True, timeout=120)

        relay.end_connections(is_silent=not IS_CONTROL)
        start_time, replies = time.monotonic(), []
        command = ["curl", "--silent", "--noproxy", "*", "--max-time", "45", "--cacert", keys["ca_file"], "--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--user", f"{keys['access_key_id']}:{keys['secret_access_key']}", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        while b"row 7\n" not in replies and time.monotonic() - start_time < 2 * RECOVERY_SECONDS:
            replies.append(subprocess.run([*command, f"{keys['endpoint']}/survey/7.csv"], capture_output=True).stdout)
        duration = time.monotonic() - start_time
        check_promise(duration <= RECOVERY_SECONDS, f"{len(replies) - 1} GETs failed in the {duration:.0f} s after the fault, the first with {replies[0][-190:]!r}")


run_reproduction(run_scenario)
