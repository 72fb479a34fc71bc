"""P83, P33: once `transfer` has exited with code 0, a `protect --retain-until` of the former owner that timed out retains no copy.

The link between the owner's site and the leader of `durability` stalls before the protect's last proposal. Through another core,
`transfer` exits with code 0, and the new owner sees a copy without a retention. Then the link recovers.

With --control, the protect is omitted.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_ATTEMPT_COUNT = 1 if IS_CONTROL else 3


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 150") as federation:
        site_order = [site["name"] for site in federation.run_json("status", site="site01", role="admin")["sites"]]

        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The stall must begin between the protect's last two log entries.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][1]["leader"]
            site, new_site = (site_order[(site_order.index(leader) + offset) % len(site_order)] for offset in (1, 3))
            name, project = f"survey{attempt_index}", f"study{attempt_index}"
            federation.run_command("publish", federation.write_files(name, {"a": b"1", "b": b"2"}), "--name", name, site=site)
            federation.run_command("project", "create", project, site=site)
            federation.run_command("project", "add", project, f"{name}:", site=site)
            prefix = f"{project}:{name}/"
            federation.run_command("protect", prefix, site=site)
            time.sleep(3)
            audit_paths = list(federation.get_site_directory(site).rglob("*.audit"))

            def count_audit_bytes() -> int:
                return sum(path.stat().st_size for path in audit_paths)

            if not IS_CONTROL:
                byte_count = count_audit_bytes()
                with federation.start_command("protect", prefix + "a", "--retain-until", "2099-01-01", "--timeout", "3s", site=site) as abandoned:
                    wait_until(lambda: count_audit_bytes() != byte_count, 10, 0.001)
                    federation.inject_fault("partition", site, "--from", leader, "--one-way")
                    abandoned.communicate(timeout=60)
            federation.inject_fault("kill", f"{site}-core")
            federation.run_command("transfer", name, f"researcher@{new_site}", site=site)
            before = federation.run_json("stat", f"{name}:a", site=new_site).get("retain_until")
            federation.inject_fault("heal")
            time.sleep(3)
            after = federation.run_json("stat", f"{name}:a", site=new_site).get("retain_until")
            federation.inject_fault("start", f"{site}-core")
            check_promise(before == after, f"the new owner saw no retention, and then one until {after}")


run_reproduction(run_scenario)
