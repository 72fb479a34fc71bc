"""G1, P40: a write that fits is not refused for its pledged bytes because three stores are briefly unreachable.

Nine sites pledge 16 MiB each. The agent's proxy refuses three stores for the first 17 s of a `protect` of 26 MB.
With --control it refuses none.
"""
import os
import select
import socket
import socketserver
import threading
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

BLOCKED_SITE_COUNT = 0 if IS_CONTROL else 3
OUTAGE_SECONDS = 17


class ProxyHandler(socketserver.StreamRequestHandler):
    rbufsize = 0

    site_hosts: list[str]
    blocked_hosts: list[str]

    def handle(self) -> None:
        host, port = self.rfile.readline().split()[1].decode().split(":")
        while self.rfile.readline().strip():
            pass
        try:
            if host not in self.site_hosts or port == "7402" and host in self.blocked_hosts:
                self.request.sendall(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")
                return
            with socket.create_connection((host, int(port))) as upstream:
                self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                peers = {upstream: self.request, self.request: upstream}
                while data := (source := select.select(list(peers), [], [])[0][0]).recv(1 << 16):
                    peers[source].sendall(data)
        except OSError:
            pass


def run_scenario() -> None:
    with start_federation(site_count=9, get_site_settings=lambda number: 'disk_count = 4\npledge = "16MiB"') as federation:
        proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler)
        proxy.daemon_threads, ProxyHandler.site_hosts = True, [site["host"] for site in federation.sites.values()]
        ProxyHandler.blocked_hosts = ProxyHandler.site_hosts[1:1 + BLOCKED_SITE_COUNT]
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        federation.inject_fault("kill", "site01-agent")
        config_path = federation.get_site_directory("site01") / "config/agent.toml"
        lines = config_path.read_text().splitlines()
        config_path.write_text("\n".join(f"proxy = 'http://127.0.0.1:{proxy.server_address[1]}'" if line.startswith("proxy") else line for line in lines))
        federation.inject_fault("start", "site01-agent")
        federation.run_command("publish", federation.write_files("survey", {"a": os.urandom(26_000_000)}), "--name", "survey", site="site01")
        threading.Timer(OUTAGE_SECONDS, ProxyHandler.blocked_hosts.clear).start()
        start = time.monotonic()
        result = federation.run_command("protect", "survey:", "--timeout", "40s", site="site01", check=False)
        is_ready = federation.run_json("status", site="site01", role="admin")["durable_writes_ready"]
        print([stripe["layout"] for stripe in federation.list_rows("stripe", "list", site="site01", role="admin")])
        check_promise(
            result.returncode == 0,
            f"durable_writes_ready is {is_ready}, but protect exited with code {result.returncode} after {time.monotonic() - start:.0f} s: {result.stderr[-500:]!r}")


run_reproduction(run_scenario)
