"""Expected: until the last node is upgraded, a new feature exits 4, and exit code 0 means that the command's effect has happened. Here
`project add --confirm-withheld` exits 0 with "confirmed N withheld items" at a core of 6960906, which has no withheld items and confirms nothing.
N is the number of files that an ordinary addition would pin. The same core also makes `grant PROJECT --with-snapshots` exit 0 (2 at this release),
`project update` of a project with another owner's files exit 0 (3 without --owned-only), `restore status` exit 1, and `stat` show a fully saved
directory as not durable.

Kind: wrong

Trigger: a client of this release reaches a core of 6960906, as at a site that has not been upgraded yet, or by failover during the rolling
upgrade. With --control every site runs this release.

Cause: itemChange.sendRequest (client/itemchange.go) sends ConfirmsWithheld as a dry run and takes the reply's file count for the confirmed
items; the earlier core ignores confirms_withheld, requires_all_collections and with_snapshots. Fix to try: require an acknowledgement of
these fields in the reply, or call RequireVersion first, and exit 4 otherwise.
"""
import json
import os
from pathlib import Path

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE, OTHER_SITE = "site01", "site02"


def run_scenario() -> None:
    node_binary = os.environ["FEDSTORE_BINARY" if IS_CONTROL else "FEDSTORE_V3_BINARY"]
    with start_federation(site_count=5, binary=node_binary) as federation:
        root = federation.write_files("survey", {"shared/first.csv": b"1\n", "shared/second.csv": b"2\n"})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        federation.run_command("protect", "survey:", site=OWNER_SITE)
        federation.run_command("project", "create", "study", site=OTHER_SITE)
        federation.run_command("grant", "study", f"researcher@{OWNER_SITE}", "--role", "manager", site=OTHER_SITE)
        federation.run_command("project", "add", "study", "survey:shared", site=OWNER_SITE)

        federation.binary = Path(os.environ["FEDSTORE_BINARY"])
        problems = []
        try:
            result = federation.run_command(
                "project", "add", "--confirm-withheld", "study", "survey:shared", "--timeout", "5s", site=OWNER_SITE, check=False)
            if result.returncode == 0 and b"confirmed 0 " not in result.stdout:
                problems.append(f"--confirm-withheld printed {result.stdout.decode().strip()!r}")
            for arguments, site, expected_codes in [
                (["grant", "study", "researcher@site03", "--with-snapshots"], OTHER_SITE, (2, 4)),
                (["project", "update", "study"], OTHER_SITE, (3, 4)),
                (["restore", "status"], OWNER_SITE, (0, 4)),
            ]:
                exit_code = federation.run_command(*arguments, "--timeout", "5s", site=site, check=False).returncode
                if exit_code not in expected_codes:
                    problems.append(f"{' '.join(arguments[:2])} exited {exit_code}")
            result = federation.run_command("stat", "survey:shared", "--json", "--timeout", "5s", site=OWNER_SITE, check=False)
            if result.returncode == 0 and json.loads(result.stdout).get("durable") is False:
                problems.append("stat shows a saved directory as not durable")
        finally:
            federation.binary = Path(node_binary)
        check_promise(not problems, "; ".join(problems))


run_reproduction(run_scenario)
