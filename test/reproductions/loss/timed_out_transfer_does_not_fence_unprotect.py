"""P83, P4, G3: once a collection has a new owner, an `unprotect` of the former one that timed out releases no copy.

The link between the owner's site and the leader of `durability` stalls, and `unprotect` gives up with exit code 4. Through
another core, `transfer` takes effect just as it times out. The new owner sees a copy without `delete_after`, and then the
link recovers. With --control, `transfer` has the default timeout.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

MAX_ATTEMPT_COUNT = 3


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 100") as federation:
        for attempt_index in range(MAX_ATTEMPT_COUNT):  # The delayed proposal does not arrive in every attempt.
            time.sleep(12)  # The leaders are rebalanced after a start.
            leader = federation.run_json("core", "status", site="site01", role="admin")["groups"][1]["leader"]
            site_order = [row["name"] for row in federation.run_json("status", site="site01", role="admin")["sites"]]
            site, new_site = (site_order[(site_order.index(leader) + offset) % len(site_order)] for offset in (1, 3))
            name = f"survey{attempt_index}"
            federation.run_command("publish", federation.write_files(name, {"a": b"content"}), "--name", name, site=site)
            federation.run_command("protect", f"{name}:", site=site)

            def read_status() -> bytes:
                return federation.run_command("stat", f"{name}:a", "--json", site=new_site, check=False).stdout

            federation.inject_fault("partition", site, "--from", leader)
            if federation.run_command("unprotect", f"{name}:", "--timeout", "2s", site=site, check=False).returncode != 4:
                raise RuntimeError("unprotect did not time out")
            federation.inject_fault("kill", f"{site}-core")
            for timeout_ms in [60_000] if IS_CONTROL else range(300, 4000, 100):
                transfer = federation.run_command(
                    "transfer", name, f"researcher@{new_site}", "--timeout", f"{timeout_ms}ms", site=site, check=False)
                if before := read_status():
                    break
            assert before, f"the transfer has not taken effect: {transfer.stderr!r}"
            federation.inject_fault("heal")
            time.sleep(3)
            check_promise(
                b"delete_after" in before or b"delete_after" not in read_status(),
                f"transfer exited with code {transfer.returncode}, and the copy was released after its new owner had seen it")
            federation.inject_fault("start", f"{site}-core")


run_reproduction(run_scenario)
