"""P83, P4, G3: once a collection has a new owner, an `unprotect` of the former one that timed out releases no copy.

`transfer` times out in a stalled link to the leader of `access`, and then `unprotect` in one to the leader of `durability`.
The first link recovers, the new owner sees a copy without `delete_after`, and then the second proposal arrives.
With --control, `unprotect` is omitted.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

MAX_ATTEMPT_COUNT = 4


def run_scenario() -> None:
    with start_federation() as federation:
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposals do not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            groups = federation.run_json("core", "status", site="site01", role="admin")["groups"]
            access_leader, durability_leader = groups[0]["leader"], groups[1]["leader"]
            site_order = [row["name"] for row in federation.run_json("status", site="site01", role="admin")["sites"]]
            candidates = [name for name in site_order if name not in (access_leader, durability_leader)]
            site, new_site = candidates[attempt_index], access_leader
            name = f"survey{attempt_index}"
            federation.run_command("publish", federation.write_files(name, {"a": b"content"}), "--name", name, site=site)
            federation.run_command("protect", f"{name}:", site=site)

            def read_status() -> bytes:
                return federation.run_command("stat", f"{name}:a", "--json", "--timeout", "1s", site=new_site, check=False).stdout

            federation.inject_fault("partition", site, "--from", access_leader)
            results = [federation.run_command("transfer", name, f"researcher@{new_site}", "--timeout", "1s", site=site, check=False)]
            federation.inject_fault("partition", site, "--from", durability_leader)
            if not IS_CONTROL:
                results.append(federation.run_command("unprotect", f"{name}:", "--timeout", "1s", site=site, check=False))
            federation.inject_fault("pause", f"{durability_leader}-core")
            federation.inject_fault("heal")
            wait_until(read_status, 0.5, 0.02)
            before = read_status()
            federation.inject_fault("resume", f"{durability_leader}-core")
            time.sleep(3)
            after = read_status()
            print(f"leaders {access_leader}, {durability_leader}; site {site}; exit codes {[result.returncode for result in results]}; "
                  f"transferred {bool(before)}, {bool(after)}; released {b'delete_after' in before}, {b'delete_after' in after}")
            check_promise(
                not before or b"delete_after" in before or b"delete_after" not in after,
                "the copy was released after its new owner had seen it")


run_reproduction(run_scenario)
