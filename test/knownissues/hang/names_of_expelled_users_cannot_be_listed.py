"""Expected: an expelled site's owners' data stays; "hand it over with `transfer`". That needs the names, and here nobody
can list them: `ls --owner` is only for the administrators of that site, whose certificates are refused. `usage` shows that the user stores
bytes, but not in which collections, so an unshared collection can be neither recovered nor released. The same holds for a destroyed site.

Kind: hang

Trigger: a site with an owner is expelled. With --control the owner is only disabled, and that site's administrator lists the names.

Cause: the listing of a user's names refuses every administrator of another site ("only an administrator of site ... lists the names"), also
for an owner whose names those administrators may transfer. Fix to try: permit it whenever sharing.GetAbandonedName would.
"""
from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE = "site06"


def run_scenario() -> None:
    with start_federation(site_count=6, settings="round_trip_ms = 4\nindex_shards = 1") as federation:
        federation.run_command("publish", federation.write_files("survey", {"data.csv": b"1,2\n"}), "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        if IS_CONTROL:
            federation.run_command("user", "disable", "researcher", site=OWNER_SITE, role="admin")
        else:
            for site in ["site01", "site02"]:
                federation.run_command("site", "expel", OWNER_SITE, site=site, role="admin")
        results = [
            federation.run_command("ls", "--owner", f"researcher@{OWNER_SITE}", "--timeout", "10s", site=site, role="admin", check=False)
            for site in ["site01", OWNER_SITE]
        ]
        check_promise(any(b"survey" in result.stdout for result in results), f"no administrator lists the names: {[result.stderr[-150:] for result in results]}")


run_reproduction(run_scenario)
