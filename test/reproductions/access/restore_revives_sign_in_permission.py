"""P90, P91: a permission to sign in that `--revoke-others` has ended stays ended after a restore that saw the revocation.

alice has logged in with a token. A stolen administrator's profile runs `user add alice --allow-sign-in`, and is revoked.
Trigger: the restored backup lies between the two commands. With --control, it follows the revocation.
"""
import base64
import hashlib
import http.server
import json
import threading
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME)
BASE_POINT = (15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, FIELD_PRIME))


def add_points(a: tuple[int, int], b: tuple[int, int]) -> tuple[int, int]:
    product = CURVE_D * a[0] * b[0] * a[1] * b[1]
    x = (a[0] * b[1] + b[0] * a[1]) * pow(1 + product, -1, FIELD_PRIME)
    y = (a[1] * b[1] + a[0] * b[0]) * pow(1 - product, -1, FIELD_PRIME)
    return x % FIELD_PRIME, y % FIELD_PRIME


def multiply_base_point(scalar: int) -> bytes:
    point = (0, 1)
    for bit in bin(scalar)[2:]:
        point = add_points(point, point)
        point = add_points(point, BASE_POINT) if bit == "1" else point
    return (point[1] | (point[0] & 1) << 255).to_bytes(32, "little")


def derive_scalar(seed: bytes) -> int:
    return int.from_bytes(hashlib.sha512(seed).digest()[:32], "little") & (2**254 - 8) | 2**254


def sign_message(seed: bytes, message: bytes) -> bytes:
    """Return the Ed25519 signature of RFC 8032."""
    nonce = int.from_bytes(hashlib.sha512(hashlib.sha512(seed).digest()[32:] + message).digest(), "little") % GROUP_ORDER
    commitment, scalar = multiply_base_point(nonce), derive_scalar(seed)
    challenge = int.from_bytes(hashlib.sha512(commitment + multiply_base_point(scalar) + message).digest(), "little")
    return commitment + ((nonce + challenge * scalar) % GROUP_ORDER).to_bytes(32, "little")


def encode_base64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class ProviderHandler(http.server.BaseHTTPRequestHandler):
    """An OpenID Connect provider that signs in alice."""

    def send_reply(self) -> None:
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        issuer, seed = f"http://{self.headers['Host']}", bytes(32)
        if self.path == "/keys":
            reply: dict[str, object] = {"keys": [{"kty": "OKP", "crv": "Ed25519", "x": encode_base64(multiply_base_point(derive_scalar(seed)))}]}
        elif self.path == "/device":
            reply = {"device_code": "1", "user_code": "1", "verification_uri": issuer, "expires_in": 60, "interval": 1}
        elif self.path == "/token":
            claims = {"iss": issuer, "sub": "1", "aud": "fedstore", "exp": int(time.time()) + 60, "preferred_username": "alice"}
            token = ".".join(encode_base64(json.dumps(part).encode()) for part in ({"alg": "EdDSA"}, claims))
            token += "." + encode_base64(sign_message(seed, token.encode()))
            reply = {"access_token": "1", "token_type": "Bearer", "refresh_token": "1", "id_token": token}
        else:
            reply = {
                "issuer": issuer, "jwks_uri": f"{issuer}/keys", "token_endpoint": f"{issuer}/token",
                "device_authorization_endpoint": f"{issuer}/device", "id_token_signing_alg_values_supported": ["EdDSA"],
            }
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode())

    do_GET = do_POST = send_reply

    def log_message(self, *arguments: object) -> None:
        pass


def run_scenario() -> None:
    provider = http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProviderHandler)
    threading.Thread(target=provider.serve_forever, daemon=True).start()
    with start_federation(site_count=1) as federation:
        config_path = federation.get_site_directory("site01") / "config" / "gateway.toml"
        config = config_path.read_text().replace("no_proxy = [", "no_proxy = ['127.0.0.1', ")
        config_path.write_text(f'{config}[oidc]\nissuer = "http://127.0.0.1:{provider.server_port}"\nclient_id = "fedstore"\n')
        federation.inject_fault("kill", "site01-gateway")
        federation.inject_fault("start", "site01-gateway")

        def run_admin_command(*arguments: str) -> bytes:
            return federation.run_command(*arguments, site="site01", role="admin").stdout

        work = federation.work_directory
        (work / "site01.site").write_bytes(run_admin_command("site", "export"))
        (work / "alice.token").write_bytes(run_admin_command("user", "add", "alice"))
        federation.run_command("--profile", work / "alice", "login", "--token-file", work / "alice.token")
        federation.run_command("publish", federation.write_files("survey", {"a": b"for alice"}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")

        def sign_in_account() -> bool:
            return federation.run_command("--profile", work / "other", "login", "--site-file", work / "site01.site", check=False).returncode == 0

        run_admin_command("user", "add", "alice", "--allow-sign-in")
        if not IS_CONTROL:
            run_admin_command("core", "backup", str(work / "backup"))
        federation.run_command("--profile", work / "admin", "site", "create-admin", "--config", config_path, "--revoke-others")
        if IS_CONTROL:
            federation.run_command("--profile", work / "admin", "core", "backup", work / "backup")
        if sign_in_account():
            raise RuntimeError("the permission outlived --revoke-others before the restore")

        core_config_path = config_path.with_name("core.toml")
        federation.inject_fault("kill", "site01-core")
        federation.run_command("core", "reset", "--config", core_config_path)
        print(federation.run_json("core", "restore", work / "backup", "--config", core_config_path)["carried_over"])
        federation.inject_fault("start", "site01-core")
        if not wait_until(lambda: federation.run_command("grant", "study", "alice@site01", site="site01", check=False).returncode == 0, 60):
            raise RuntimeError("grant fails 60 s after core restore")
        sign_in_account()
        result = federation.run_command("--profile", work / "other", "cat", "study:survey/a", check=False)
        check_promise(result.returncode != 0, f"after the restore, the provider's account took over alice and read {result.stdout!r}")


run_reproduction(run_scenario)
