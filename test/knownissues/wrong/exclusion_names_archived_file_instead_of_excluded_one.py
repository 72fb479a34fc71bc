"""Expected: after `publish --exclude`, the owner is told which projects still serve the excluded files. Here the message names an archived
file that the pattern does not match and that is still published, and advises withdrawing it, which is irreversible for a tag. It also
names projects that serve no excluded file, and the file that a project does still serve is not named.

Kind: wrong

Trigger: a project has an archived file whose original is deleted, and the owner excludes another file. With --control the original stays.

Cause: internal/cli/researcher/publish.go lists the serving projects with OnlyUnpublished, which selects every item that the index lacks,
archived ones included (inferred). Fix to try: select the items that the exclusions match.
"""
import shutil

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

OWNER_SITE = "site01"


def run_scenario() -> None:
    with start_federation(site_count=5, settings="round_trip_ms = 4\nindex_shards = 1") as federation:
        root = federation.write_files("survey", {"archive/run.raw": b"raw\n", "readme.txt": b"text\n", "secret.key": b"secret\n"})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        federation.run_command("archive", "survey:archive", site=OWNER_SITE)
        federation.run_command("project", "create", "study", site=OWNER_SITE)
        federation.run_command("project", "add", "study", "survey:", site=OWNER_SITE)
        if not IS_CONTROL:
            shutil.rmtree(root / "archive")
        message = federation.run_command("publish", root, "--name", "survey", "--exclude", "*.key", site=OWNER_SITE).stderr.decode().strip()
        check_promise("secret.key" in message and "run.raw" not in message, f"the exclusion of *.key printed: {message}")


run_reproduction(run_scenario)
