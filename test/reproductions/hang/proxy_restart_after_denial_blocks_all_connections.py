"""P20, G1: within 60 s of a restart of its proxy, a site fetches again.

The gateway of site02 uses an HTTP proxy with a correct password. The proxy denies one destination, the gateway of site05, from
which a user requests one file. 45 s later the proxy restarts, and closes all connections for a few seconds,
in which the user requests another file.
Trigger: the proxy denies that destination with status 407. With --control it uses status 403.
"""
import contextlib
import os
import re
import select
import socket
import socketserver
import subprocess
import threading
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

IDLE_SECONDS = 45
RECOVERY_TIMEOUT_SECONDS = 60


class MockProxy(socketserver.ThreadingTCPServer):
    """Forwards each CONNECT to the simulator's proxy, except those for denied_address."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, upstream_url: str, denied_address: str) -> None:
        super().__init__(("127.0.0.1", 0), TunnelHandler)
        self.upstream = urlsplit(upstream_url)
        self.denied_address = denied_address
        self.denial_times: list[float] = []
        self.tunnel_count = 0
        self.is_running = True


class TunnelHandler(socketserver.BaseRequestHandler):
    server: MockProxy

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            header = b""
            while not header.endswith(b"\r\n\r\n"):
                if not (data := self.request.recv(1)):
                    return
                header += data
            if not self.server.is_running:
                return
            if header.startswith(f"CONNECT {self.server.denied_address} ".encode()):
                self.server.denial_times.append(time.monotonic())
                self.request.sendall(b"HTTP/1.1 %d Denied\r\nContent-Length: 0\r\n\r\n" % (403 if IS_CONTROL else 407))
                return
            self.server.tunnel_count += 1
            with socket.create_connection((self.server.upstream.hostname, self.server.upstream.port or 0)) as upstream:
                upstream.sendall(header)
                while self.server.is_running:
                    for source in select.select([self.request, upstream], [], [], 0.2)[0]:
                        if not (data := source.recv(65536)):
                            return
                        (upstream if source is self.request else self.request).sendall(data)


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": b"content"}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        federation.run_command("publish", federation.write_files("other", {"a": b"content"}), "--name", "other", site="site05")
        federation.run_command("project", "create", "second", site="site05")
        federation.run_command("project", "add", "second", "other:", site="site05")
        federation.run_command("grant", "second", "researcher@site02", site="site05")
        config_path = next(federation.sim_directory.glob("**/site02/**/gateway.toml"))
        config = config_path.read_text()
        upstream_url = re.findall(r"(?m)^proxy = .(http://[^'\"]+)", config)[0]
        proxy = MockProxy(upstream_url, federation.run_json("s3", "credentials", site="site05")["endpoint"].removeprefix("https://"))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        federation.inject_fault("kill", "site02-gateway")
        config_path.write_text(config.replace(upstream_url, f"http://user:correct@127.0.0.1:{proxy.server_address[1]}"))
        federation.inject_fault("start", "site02-gateway")
        keys = federation.run_json("s3", "credentials", site="site02")
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {
            "AWS_ACCESS_KEY_ID": keys["access_key_id"], "AWS_SECRET_ACCESS_KEY": keys["secret_access_key"], "AWS_CA_BUNDLE": keys["ca_file"],
            "AWS_DEFAULT_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true", "AWS_MAX_ATTEMPTS": "1",
            "no_proxy": federation.sites["site02"]["host"],
        }

        def can_download(bucket: str = "study", key: str = "survey/a") -> bool:
            command = ["aws", "--endpoint-url", keys["endpoint"], "--cli-read-timeout", "3", "s3api", "get-object", "--bucket", bucket,
                       "--key", key, str(federation.work_directory / "output")]
            return subprocess.run(command, env=environment, capture_output=True, timeout=60).returncode == 0

        if not wait_until(can_download, RECOVERY_TIMEOUT_SECONDS):
            check_promise(False, f"no download within 60 s of the gateway's start: {proxy.tunnel_count} tunnels, {len(proxy.denial_times)} denials")
        time.sleep(10)
        can_download("second", "other/a")
        if not proxy.denial_times:
            raise RuntimeError("the gateway has not dialed the denied destination")
        time.sleep(IDLE_SECONDS)
        if not can_download():
            raise RuntimeError("no download before the proxy's restart")
        proxy.is_running = False
        time.sleep(1)
        can_download()
        proxy.is_running = True
        restart_time, tunnel_count = time.monotonic(), proxy.tunnel_count
        check_promise(
            wait_until(can_download, restart_time + RECOVERY_TIMEOUT_SECONDS - time.monotonic()),
            f"site02 downloads nothing from site01 {time.monotonic() - restart_time:.0f} s after its proxy's restart; "
            f"the proxy was asked for {proxy.tunnel_count - tunnel_count} allowed tunnels since",
        )
        print(f"downloaded {time.monotonic() - restart_time:.0f} s after the restart")


run_reproduction(run_scenario)
