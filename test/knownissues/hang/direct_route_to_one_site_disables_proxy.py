"""Expected: users work through `HTTPS_PROXY`, which is tried where a direct connection fails. A fetch must reach every site that the proxy reaches.

Kind: hang

Trigger: the reader's firewall drops connections to other sites, except to one partner campus, and HTTPS_PROXY reaches them all. The reader
fetches a project from that partner, in which one file needs its durable copy. For a minute it asks the proxy for no store, so it exits 4 with
`--timeout 40s`, and in some runs with the default. With --control, the firewall blocks the partner too, and the same fetch succeeds.

Cause: dialAnyWay in internal/network/transport/detour.go keeps one directHistory for all other sites, and drops every detour for
directSuccessLifetime, one minute, after a direct connection to any of them. Keep the history by address, or take the detours after
a direct attempt has failed.
"""
import os
import re
import shutil
import subprocess
from pathlib import Path

from harness import IS_CONTROL, check_promise, hash_tree, run_reproduction, start_federation, wait_until

READER_ID, PROXY_PORT = 65534, 3128
OWNER_SITE, READER_SITE = "site01", "site02"


def run_scenario() -> None:
    with start_federation(settings="round_trip_ms = 10\n[packets]") as federation:

        def get_address(site: str) -> str:
            configuration = (federation.get_site_directory(site) / "config" / "core.toml").read_text()
            return re.findall(r"(\d+\.\d+\.\d+\.\d+):7400", configuration)[0]

        def enter_site(site: str, *arguments: object) -> list[str]:
            return ["nsenter", f"--net={federation.sim_directory / 'namespaces' / site}", *map(str, arguments)]

        def run_as_owner(*arguments: object) -> None:
            profile = federation.sites[OWNER_SITE]["user_profile"]
            subprocess.run(enter_site(OWNER_SITE, federation.binary, "--profile", profile, *arguments), check=True, capture_output=True)

        root = federation.write_files("survey", {"current": os.urandom(1 << 20), "revised": os.urandom(1 << 20)})
        expected = {f"survey/{path}": digest for path, digest in hash_tree(root).items()}
        run_as_owner("publish", root, "--name", "survey")
        run_as_owner("project", "create", "study")
        run_as_owner("project", "add", "study", "survey:")
        run_as_owner("protect", "study:")
        run_as_owner("grant", "study", f"researcher@{READER_SITE}")
        (root / "revised").write_bytes(b"a later version")
        run_as_owner("publish", root, "--name", "survey")

        # The firewall applies only to the reader's user ID, in the network namespace of the reader's site.
        open_addresses = ["127.0.0.1", get_address(READER_SITE)] + ([] if IS_CONTROL else [get_address(OWNER_SITE)])
        rule = f"meta skuid {READER_ID} ip daddr != {{ {', '.join(open_addresses)} }} drop"
        rules = f"table ip campus {{\nchain output {{\ntype filter hook output priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(enter_site(READER_SITE, "nft", "-f", "-"), input=rules, text=True, check=True)
        configuration, log_path = federation.work_directory / "tinyproxy.conf", federation.work_directory / "tinyproxy.log"
        configuration.write_text(f'Port {PROXY_PORT}\nListen 127.0.0.1\nTimeout 600\nMaxClients 1000\nLogFile "{log_path}"\n')
        home = federation.create_output_directory()
        shutil.copytree(federation.sites[READER_SITE]["user_profile"], home / "profile")
        subprocess.run(["chown", "-R", str(READER_ID), home], check=True)
        federation.work_directory.chmod(0o711)
        proxy = subprocess.Popen(enter_site(READER_SITE, "tinyproxy", "-d", "-c", configuration), stdout=subprocess.DEVNULL)
        try:
            assert wait_until(lambda: log_path.exists() and "Accepting connections" in log_path.read_text(), 30)
            command = enter_site(READER_SITE, "setpriv", f"--reuid={READER_ID}", federation.binary, "--profile", home / "profile")
            environment = {"PATH": os.environ["PATH"], "HTTPS_PROXY": f"http://127.0.0.1:{PROXY_PORT}"}
            command += ["fetch", "study:", str(home / "output"), "--timeout", "40s"]
            result = subprocess.run(command, env=environment, capture_output=True, timeout=200)
        finally:
            proxy.kill()
        check_promise(
            result.returncode == 0 and hash_tree(Path(home, "output")) == expected,
            f"the fetch exited {result.returncode}: {result.stderr.decode()[:500]}",
        )


run_reproduction(run_scenario)
