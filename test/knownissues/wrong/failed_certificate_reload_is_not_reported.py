"""Expected: the web certificate's files "are read again every minute". If a renewal cannot be loaded, the
operator must learn that from `status`, `/healthz` or the log. Here the gateway serves the expired certificate, so every S3, console and guest
client fails, while it reports nothing. Its next restart would fail on the same files, which also takes its key share offline.

Kind: other

Trigger: a renewal replaces web_certificate_file with a certificate for a new key, and leaves the old web_key_file. The old certificate then
expires. With --control, the renewal replaces both files. Needs the Python package cryptography.

Cause: WatchCertificateFiles in internal/server/gateway/web/certificate.go discards the error of tls.LoadX509KeyPair, and
`certificate_expiry_timestamp_seconds` covers only the node's own certificate (inferred). Log the error, and raise a warning while the reload
fails or the served certificate is about to expire.
"""
import datetime
import ipaddress
import re
import socket
import ssl
import time
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from _procedures import get_config_path, get_status, require, run_until_success
from _web import read_endpoint
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SITE = "site02"
OLD_LIFETIME_SECONDS = 40
RELOAD_TIMEOUT_SECONDS = 135


def create_certificate(host: str, lifetime_seconds: int) -> tuple[bytes, bytes]:
    """Return a self-signed certificate for host, and its key, in PEM."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.timezone.utc)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, f"gateway {lifetime_seconds}")])
    builder = x509.CertificateBuilder(
        name, name, key.public_key(), x509.random_serial_number(),
        (now - datetime.timedelta(days=1)).replace(tzinfo=None), (now + datetime.timedelta(seconds=lifetime_seconds)).replace(tzinfo=None),
    )
    certificate = builder.add_extension(x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(host))]), False).sign(key, hashes.SHA256())
    encoding = serialization.Encoding.PEM
    return certificate.public_bytes(encoding), key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def run_scenario() -> None:
    with start_federation(site_count=3) as federation:
        host, directory = federation.sites[SITE]["host"], federation.create_output_directory()
        certificate_path, key_path = directory / "fullchain.pem", directory / "key.pem"
        old_certificate, old_key = create_certificate(host, OLD_LIFETIME_SECONDS)
        expiry_time = time.monotonic() + OLD_LIFETIME_SECONDS
        new_certificate, new_key = create_certificate(host, 90 * 86400)
        certificate_path.write_bytes(old_certificate)
        key_path.write_bytes(old_key)
        federation.inject_fault("kill", f"{SITE}-gateway")
        config_path = get_config_path(federation, SITE, "gateway")
        config_path.write_text(f"web_certificate_file = '{certificate_path}'\nweb_key_file = '{key_path}'\n{config_path.read_text()}")
        federation.inject_fault("start", f"{SITE}-gateway")
        exports = run_until_success(federation, "s3", "credentials", site=SITE).decode()
        port = urlsplit(re.findall(r"AWS_ENDPOINT_URL='([^']*)'", exports)[0]).port or 443
        context = ssl.create_default_context(cadata=(old_certificate + new_certificate).decode())

        def get_handshake_error() -> str:
            try:
                with socket.create_connection((host, port), 10) as connection, context.wrap_socket(connection, server_hostname=host):
                    return ""
            except ssl.SSLError as error:
                return str(error)

        require(not get_handshake_error(), "the gateway does not serve the old certificate")
        log_size = len(federation.read_log(f"{SITE}-gateway"))
        certificate_path.write_bytes(new_certificate)
        if IS_CONTROL:
            key_path.write_bytes(new_key)

        def is_renewed_or_reported() -> bool:
            is_renewed = not get_handshake_error() and time.monotonic() > expiry_time + 2
            log_lines = [line for line in federation.read_log(f"{SITE}-gateway")[log_size:].splitlines() if "handshake" not in line]
            reports = [*log_lines, str(get_status(federation, SITE).get("warnings")), read_endpoint(federation, SITE, "gateway", "/healthz")[1]]
            return is_renewed or any(re.search("certificate|fullchain", report) for report in reports)

        check_promise(
            wait_until(is_renewed_or_reported, RELOAD_TIMEOUT_SECONDS, 2),
            f"{RELOAD_TIMEOUT_SECONDS} s after the renewal, clients fail with {get_handshake_error()!r}, but the log and status name no certificate, "
            f"and /healthz returns {read_endpoint(federation, SITE, 'gateway', '/healthz')}",
        )


run_reproduction(run_scenario)
