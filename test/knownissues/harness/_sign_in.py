"""An OpenID Connect provider on loopback, and helpers that run further nodes as separate processes."""

import base64
import contextlib
import json
import secrets
import subprocess
import threading
import time
import urllib.parse
from typing import Any
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from harness import Federation, wait_until


def encode_base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider(ThreadingHTTPServer):
    """Approves every device flow for user_name while is_account_open. Each refresh token works once."""

    def __init__(self, issues_refresh_tokens: bool = True) -> None:
        super().__init__(("127.0.0.1", 0), ProviderHandler)
        self.issuer = f"http://127.0.0.1:{self.server_port}"
        self.key = rsa.generate_private_key(65537, 2048)
        self.user_name, self.is_account_open, self.issues_refresh_tokens = "alice", True, issues_refresh_tokens
        self.valid_refresh_tokens: set[str] = set()
        self.refresh_request_count = 0
        # failure_status, if not 0, is the HTTP status of every reply.
        self.failure_status = 0
        self.on_refresh: Callable[[], None] = lambda: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def issue_tokens(self) -> dict:
        now = int(time.time())
        claims = {"iss": self.issuer, "sub": f"subject-{self.user_name}", "aud": "fedstore", "iat": now, "exp": now + 600, "preferred_username": self.user_name}
        signed = ".".join(encode_base64url(json.dumps(part).encode()) for part in ({"alg": "RS256", "kid": "1"}, claims))
        signature = self.key.sign(signed.encode(), padding.PKCS1v15(), hashes.SHA256())
        tokens: dict[str, Any] = {"access_token": "access", "token_type": "Bearer", "expires_in": 600, "id_token": f"{signed}.{encode_base64url(signature)}"}
        if self.issues_refresh_tokens:
            tokens["refresh_token"] = secrets.token_hex(16)
            self.valid_refresh_tokens.add(tokens["refresh_token"])
        return tokens


class ProviderHandler(BaseHTTPRequestHandler):
    server: Provider

    def log_message(self, *_: object) -> None:
        pass

    def send_json(self, status: int, value: object) -> None:
        if self.server.failure_status:
            status, value = self.server.failure_status, {"error": "temporarily_unavailable"}
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        issuer = self.server.issuer
        if self.path == "/keys":
            modulus = self.server.key.public_key().public_numbers().n.to_bytes(256, "big")
            return self.send_json(200, {"keys": [{"kty": "RSA", "kid": "1", "alg": "RS256", "use": "sig", "n": encode_base64url(modulus), "e": "AQAB"}]})
        self.send_json(200, {
            "issuer": issuer, "authorization_endpoint": f"{issuer}/authorize", "token_endpoint": f"{issuer}/token", "jwks_uri": f"{issuer}/keys",
            "device_authorization_endpoint": f"{issuer}/device", "id_token_signing_alg_values_supported": ["RS256"],
            "scopes_supported": ["openid", "profile", "email"] + ["offline_access"] * self.server.issues_refresh_tokens,
        })

    def do_POST(self) -> None:
        provider = self.server
        form = dict(urllib.parse.parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        if self.path == "/device":
            return self.send_json(200, {"device_code": "device", "user_code": "CODE", "verification_uri": provider.issuer, "expires_in": 600, "interval": 1})
        if form["grant_type"] == "refresh_token":
            provider.refresh_request_count += 1
            if not provider.is_account_open or form["refresh_token"] not in provider.valid_refresh_tokens:
                return self.send_json(400, {"error": "invalid_grant"})
            provider.valid_refresh_tokens.remove(form["refresh_token"])
            provider.on_refresh()
        elif not provider.is_account_open:
            return self.send_json(400, {"error": "access_denied"})
        self.send_json(200, provider.issue_tokens())


def enable_sign_in(federation: Federation, site: str, provider: Provider) -> Path:
    """Add the table [oidc] to the gateway of site, restart it, and return the path of the site file."""
    with open(federation.get_site_directory(site) / "config" / "gateway.toml", "a") as configuration:
        configuration.write(f'\n[oidc]\nissuer = "{provider.issuer}"\nclient_id = "fedstore"\ncreate_users = true\n')
    # The simulator's proxy only serves the sites' addresses.
    path = federation.get_site_directory(site) / "config" / "gateway.toml"
    path.write_text(path.read_text().replace("no_proxy = [", "no_proxy = ['127.0.0.1', "))
    federation.inject_fault("kill", f"{site}-gateway")
    federation.inject_fault("start", f"{site}-gateway")
    site_file = federation.work_directory / f"{site}.site"
    site_file.write_bytes(federation.run_command("site", "export", site=site, role="admin").stdout)
    return site_file


@contextlib.contextmanager
def serve_node(federation: Federation, role: str, configuration_path: Path, **options: Any) -> Iterator[subprocess.Popen]:
    """Run `fedstore serve role` until the block exits. options are those of subprocess.Popen."""
    log_path = configuration_path.with_suffix(".log")
    with open(log_path, "wb") as log, subprocess.Popen([federation.binary, "serve", role, "--config", configuration_path], stdout=log, stderr=log, **options) as process:
        try:
            if not wait_until(lambda: "took an instance epoch" in log_path.read_text(), 30, 0.1):
                raise RuntimeError(f"the {role} did not start: {log_path.read_text()[-600:]}")
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def serve_further_gateway(federation: Federation, site: str, port: int) -> Iterator[subprocess.Popen]:
    """Add a second gateway to site, on its loopback address, and run it until the block exits."""
    directory = federation.create_output_directory()
    federation.run_command(
        "site", "add-node", "gateway", "--name", "second", "--host", federation.sites[site]["host"], "--port", port, "--allow-shared-device",
        "--config", directory / "gateway.toml", "--metadata-disk", directory / "disk1", "--metadata-disk", directory / "disk2", site=site, role="admin",
    )
    with serve_node(federation, "gateway", directory / "gateway.toml") as process:
        yield process
