"""Expected: users work with only port 443, once their site has added a gateway on that port as docs/operations/network.md says.
`cat` works, but `s3 credentials`, `s3 profile` and `console` exit 0 with the address of the first gateway, port 7401, which that user cannot
reach. Keys and links work only at their issuer, and no flag selects a gateway, so the user has no S3 and no console link. `guest create`
prints port 7401 too.

Kind: wrong

Trigger: the user's proxy permits only port 443, and the gateway on that port is the site's second. With --control, `site set
--gateway-address` lists it first. Needs root for port 443.

Cause: callGateway in internal/cli/webaccess/webaccess.go uses enrollment.CallGateway, which tries the first gateway first. The dialer reaches
that through the forwarder of the second (transport/detour.go), and it answers with its own endpoint. Fix to try: prefer a gateway that was
reached without a forwarder.
"""
import contextlib
import select
import socket
import socketserver
import threading
import urllib.parse

from _sign_in import serve_further_gateway
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation


class ProxyHandler(socketserver.StreamRequestHandler):
    """An HTTP CONNECT proxy for permitted_address only."""

    permitted_address: tuple[str, int]

    rbufsize = 0

    def handle(self) -> None:
        request_line = self.rfile.readline().decode().split()
        while self.rfile.readline().strip():
            pass
        host, port = self.permitted_address
        if request_line[1:2] != [f"{host}:{port}"]:
            self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
            return
        with contextlib.suppress(OSError), socket.create_connection((host, port)) as upstream:
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            peers = {upstream: self.connection, self.connection: upstream}
            while True:
                for source in select.select(list(peers), [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    peers[source].sendall(data)


def run_scenario() -> None:
    with start_federation(site_count=1) as federation, serve_further_gateway(federation, "site01", 443):
        host, profile = federation.sites["site01"]["host"], federation.work_directory / "alice"
        if IS_CONTROL:
            federation.run_command("site", "set", "site01", "--gateway-address", f"{host}:443,{host}:7401", site="site01", role="admin")
        proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler)
        ProxyHandler.permitted_address, proxy.daemon_threads = (host, 443), True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        token_path = federation.work_directory / "token"
        token_path.write_bytes(federation.run_command("user", "add", "alice", site="site01", role="admin").stdout)
        federation.run_command("--profile", profile, "login", "--token-file", token_path, "--proxy", f"http://127.0.0.1:{proxy.server_address[1]}")
        federation.run_command("publish", federation.write_files("survey", {"a.txt": b"content"}), "--name", "survey", site="site01")
        federation.run_command("grant", "survey", "alice@site01", site="site01")
        federation.run_command("--profile", profile, "cat", "survey:a.txt")
        addresses = {
            "s3 credentials": federation.run_json("--profile", profile, "s3", "credentials")["endpoint"],
            "s3 profile": federation.run_json("--profile", profile, "s3", "profile")["endpoint"],
            "console": federation.run_json("--profile", profile, "console")["url"],
        }
        ports = {command: urllib.parse.urlsplit(address).port or 443 for command, address in addresses.items()}
        check_promise(set(ports.values()) == {443}, f"the commands printed the ports {ports}, expected 443, the only reachable one")


run_reproduction(run_scenario)
