"""P34, P37: released data is deleted, also if another region of its collection accepts no write.

A collection has one directory in region north, of four sites, and one in valley, of all eight. One site of north is lost. The owner
releases a file in each directory. The stripe in valley must be compacted. With --control, only the file in valley is released.
"""
import os
import time

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation, wait_until

RETENTION_SECONDS = 5
COMPACTION_TIMEOUT_SECONDS = 45


def get_site_settings(number: int) -> str:
    return 'disk_count = 4\nregions = ' + ('["valley", "north"]' if number > 4 else '["valley"]')


def run_scenario() -> None:
    settings = f'round_trip_ms = 4\nretention_period = "{RETENTION_SECONDS}s"'
    with start_federation(site_count=8, settings=settings, get_site_settings=get_site_settings) as federation:
        def list_valley_stripe_ids() -> list[int]:
            return [row["id"] for row in federation.list_rows("stripe", "list", site="site01", role="admin") if row["region"] == "valley"]

        files = {f"{directory}/{name}": os.urandom(2_000_000) for directory in ("clinical", "public") for name in ("raw", "result")}
        federation.run_command("publish", federation.write_files("survey", files), "--name", "survey", site="site01")
        federation.run_command("protect", "survey:clinical", "--region", "north", site="site01")
        federation.run_command("protect", "survey:public", site="site01")
        (stripe_id,) = list_valley_stripe_ids()
        federation.inject_fault("destroy", "site08")
        federation.run_command("site", "declare-lost", "site08", site="site01", role="admin")
        assert wait_until(lambda: federation.run_json("status", site="site01", role="admin")["durable_writes_ready"], 60)

        for directory in ("public",) if IS_CONTROL else ("clinical", "public"):
            federation.run_command("unprotect", f"survey:{directory}/raw", site="site01")
        time.sleep(RETENTION_SECONDS)
        wait_until(lambda: stripe_id not in list_valley_stripe_ids(), COMPACTION_TIMEOUT_SECONDS, 2)
        result = federation.run_command("compact", "survey", site="site01", check=False)
        check_promise(
            stripe_id not in list_valley_stripe_ids(),
            f"stripe {stripe_id} in valley still has the released file; compact exited with code {result.returncode}: {result.stderr[-300:]!r}",
        )


run_reproduction(run_scenario)
