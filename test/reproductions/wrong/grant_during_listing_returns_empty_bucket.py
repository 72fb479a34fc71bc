"""P121, P50: a listing with status 200 has the objects of one project version.

A user polls ListObjectsV2 while the owner grants access. Each response must have status 403, or list the object.
With --control, the user already has the grant when the polling starts, and `grant` is only repeated.
"""
import hashlib
import hmac
import http.client
import ssl
import time
import urllib.parse
from typing import Any

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

GRANT_COUNT = 20


def list_objects(connection: http.client.HTTPSConnection, keys: Any) -> tuple[int, bytes]:
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
    headers = {"host": f"{connection.host}:{connection.port}", "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": timestamp}
    canonical_request = "\n".join(["GET", "/study", "list-type=2", *map(":".join, headers.items()), "", ";".join(headers), "UNSIGNED-PAYLOAD"])
    signed_text = "\n".join(["AWS4-HMAC-SHA256", timestamp, scope, hashlib.sha256(canonical_request.encode()).hexdigest()])
    signature = f"AWS4{keys['secret_access_key']}".encode()
    for message in (*scope.split("/"), signed_text):
        signature = hmac.digest(signature, message.encode(), "sha256")
    authorization = f"AWS4-HMAC-SHA256 Credential={keys['access_key_id']}/{scope}, SignedHeaders={';'.join(headers)}, Signature={signature.hex()}"
    connection.request("GET", "/study?list-type=2", headers=headers | {"Authorization": authorization})
    response = connection.getresponse()
    return response.status, response.read()


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 30") as federation:
        federation.run_command("publish", federation.write_files("survey", {"a": b"data"}), "--name", "survey", site="site01")
        federation.run_command("project", "create", "study", site="site01")
        federation.run_command("project", "add", "study", "survey:", site="site01")
        federation.run_command("grant", "study", "researcher@site02", site="site01")
        keys = federation.run_json("s3", "credentials", site="site02")
        context = ssl.create_default_context(cafile=keys["ca_file"])
        connection = http.client.HTTPSConnection(urllib.parse.urlsplit(keys["endpoint"]).netloc, context=context, timeout=60)
        empty_listings = []
        for _ in range(GRANT_COUNT):
            if not IS_CONTROL:
                federation.run_command("revoke", "study", "researcher@site02", site="site01")
            with federation.start_command("grant", "study", "researcher@site02", site="site01") as grant:
                while grant.poll() is None:
                    status, body = list_objects(connection, keys)
                    if status == 200 and b"<Key>survey/a</Key>" not in body:
                        empty_listings.append(body)
            assert b"<Key>survey/a</Key>" in list_objects(connection, keys)[1]
        check_promise(not empty_listings, f"{len(empty_listings)} listings in {GRANT_COUNT} grants had status 200 and no object: {empty_listings[:1]}")


run_reproduction(run_scenario)
