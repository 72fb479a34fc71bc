"""P142, G2, B8: an empty core copies the metadata over a link that is slow but never interrupted.

Four sites publish 41 MB of index entries. The core of site05 is reset, and its link has 4 Mbit/s (control:
40 Mbit/s). The leaders change meanwhile. It must have caught up before it has received 65 MB, so the verdict does
not depend on speed.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until


def run_scenario() -> None:
    with start_federation(5, "round_trip_ms = 40") as federation:
        root = federation.write_files("survey", {"0": b""})
        for _ in range(40_000):
            os.link(root / "0", bytes(root) + b"/" + os.urandom(250).replace(b"/", b"a").replace(b"\0", b"b"))
        federation.inject_fault("kill", "site05-core")
        for site in "site01", "site02", "site03", "site04":
            federation.run_command("publish", root, "--name", f"data-{site}", site=site)
        federation.run_command("core", "reset", "--config", federation.get_site_directory("site05") / "config" / "core.toml")
        federation.inject_fault("set-link", "site05", 40 if IS_CONTROL else 4)
        start_bytes = federation.get_sites()["site05"]["received_bytes"]

        def get_applied_indexes(site: str) -> list[int]:
            groups = federation.run_json("core", "status", site=site, role="admin")["groups"]
            return [group.get("applied_index", 0) for group in groups if group["group"].startswith("index-")]

        def get_received_megabytes() -> int:
            return int((federation.get_sites()["site05"]["received_bytes"] - start_bytes) // 10**6)

        def count_lagging_shards() -> int:
            return sum(actual < expected for actual, expected in zip(get_applied_indexes("site05"), expected_indexes))

        expected_indexes = get_applied_indexes("site01")
        federation.inject_fault("start", "site05-core")
        wait_until(lambda: get_received_megabytes() >= 5, 60)
        for site in ("site01", "site02", "site03", "site04") * 4:  # Each pause moves the leaders, as an overload does.
            federation.inject_fault("pause", f"{site}-core")
            time.sleep(4)
            federation.inject_fault("resume", f"{site}-core")
        wait_until(lambda: not count_lagging_shards() or get_received_megabytes() >= 65, 300, 3)
        logs = "".join(federation.read_log(f"{site}-core") for site in federation.sites)
        errors = [line.split("error=")[-1] for line in sorted(logs.splitlines()) if "snapshot was not delivered" in line]
        summary = f"{count_lagging_shards()} shards lag after {get_received_megabytes()} MB; {len(errors)} failed transfers: {errors[-1:]}"
        print(summary)
        check_promise(not count_lagging_shards(), summary)


run_reproduction(run_scenario)
