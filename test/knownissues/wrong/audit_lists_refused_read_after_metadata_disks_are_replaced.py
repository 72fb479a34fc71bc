"""Expected: a refused read is not listed as a fetch, and a replaced metadata disk is rebuilt. Here `audit` exits 0 and shows
that a user fetched a file after the revocation of that user's grant, although the read was refused, no core crashed, and the same
`audit` omitted the read before.

Kind: wrong

Trigger: a cut-off core refuses a read. Later its site's two metadata disks are replaced one after the other, as the runbooks say, the
second only after the first is reported as rebuilt. With --control only one disk is replaced. Needs root, for tmpfs mounts.

Cause: RepairMirror (internal/server/core/audit/audit.go) copies the segments of audit/ to a replaced disk, but not
audit-retractions/. Fix to try: append to each disk's retraction files the lines that only another disk has.
"""
import contextlib

from _runbooks import enter_mount_namespace, replace_metadata_disk, require, run_until_success
from harness import IS_CONTROL, Federation, check_promise, run_reproduction, start_federation

READER_SITE, OWNER_SITE = "site03", "site01"
READER = f"researcher@{READER_SITE}"


def list_reads_of_secret(federation: Federation) -> list[str]:
    lines = run_until_success(federation, "audit", "survey:secret.csv", site=OWNER_SITE).decode().splitlines()
    return [line for line in lines if line.split()[1] == READER]


def run_scenario() -> None:
    with start_federation(site_count=3) as federation, contextlib.ExitStack() as stack:
        root = federation.write_files("survey", {"open.csv": b"1\n", "secret.csv": b"2\n"})
        federation.run_command("publish", root, "--name", "survey", site=OWNER_SITE)
        federation.run_command("grant", "survey", READER, site=OWNER_SITE)
        federation.run_command("cat", "survey:open.csv", site=READER_SITE)
        federation.inject_fault("partition", READER_SITE)
        federation.run_command("revoke", "survey", READER, site=OWNER_SITE)
        result = federation.run_command("cat", "survey:secret.csv", "--timeout", "3s", site=READER_SITE, check=False)
        require(result.returncode and not result.stdout, "the read after the revocation was served")
        federation.inject_fault("heal")
        require(not list_reads_of_secret(federation), "audit lists the refused read before any replacement")

        for name in ["metadata1"] if IS_CONTROL else ["metadata1", "metadata2"]:
            replace_metadata_disk(federation, READER_SITE, name, stack)
        reads = list_reads_of_secret(federation)
        check_promise(not reads, f"audit exits 0, and lists the refused read: {reads[:1]}")


enter_mount_namespace()
run_reproduction(run_scenario)
