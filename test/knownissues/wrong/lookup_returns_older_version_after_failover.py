"""Expected: a fault may cost time but never a right answer, and a path's indexed version never returns to an earlier one. One
profile's `stat` shows a file's new version, and its next `stat` shows the previous one as `current`, with exit code 0.

Kind: wrong

Trigger: site03 loses its links to all sites but site02, and lags. The owner publishes a new version, which a reader at site02 sees. The core
of site02 then stops, and site03 is the only site that the reader's client reaches. With --control site03 keeps its links.

Cause: docs/design/metadata.md, Consistency: `min_positions` carries only the client's own writes, and a replica without a leader answers
for up to an hour. Fix to try: keep the highest position that a profile has read, and send it too.
"""
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

SETTINGS = 'round_trip_ms = 60\n[[link]]\nsites = ["site02", "site03"]\nround_trip_ms = 2'


def run_scenario() -> None:
    with start_federation(site_count=5, settings=SETTINGS) as federation:
        def publish_content(content: bytes) -> None:
            federation.run_command("publish", federation.write_files("survey", {"results.csv": content}), "--name", "survey", site="site01")

        def get_entry(site: str) -> dict:
            return federation.run_json("stat", "survey:results.csv", site=site)

        publish_content(b"1")
        for site in ("site02", "site03"):
            federation.run_command("grant", "survey", f"researcher@{site}", site="site01")
            federation.run_command("cat", "survey:results.csv", site=site)
        if not IS_CONTROL:
            federation.inject_fault("partition", "site03", "--from", "site01,site04,site05", "--cut-relays")
            federation.inject_fault("pause", "site03-core")  # It must not receive the new version from a leader at site02.
        publish_content(b"22")
        if not wait_until(lambda: get_entry("site02")["size"] == 2, 30):
            raise RuntimeError("the reader did not see the new version within 30 s")
        time.sleep(1)
        federation.inject_fault("kill", "site02-core")
        federation.inject_fault("partition", "site02", "--from", "site01,site04,site05")
        if not IS_CONTROL:
            federation.inject_fault("resume", "site03-core")
        for _ in range(3):
            result = federation.run_command("stat", "survey:results.csv", "--json", "--timeout", "10s", site="site02", check=False)
            check_promise(result.returncode or b'"size":2,' in result.stdout, f"after size 2, the same profile's stat printed {result.stdout!r}")


run_reproduction(run_scenario)
