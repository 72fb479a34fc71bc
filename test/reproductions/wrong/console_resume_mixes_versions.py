"""P127, B24: a download from the console never has bytes of two versions.

A download stops halfway, the owner replaces the file, and `wget --continue` resumes it with the session's cookie.
With --control the file is not replaced. An error is permitted, but must leave the first half as it was.
The same request with the download's ETag in If-Range must then return the present version.
The script needs wget.
"""
import re
import subprocess

from harness import IS_CONTROL, check_promise, run_reproduction, start_federation

FILE_SIZE = 2 << 20


def run_scenario() -> None:
    with start_federation(site_count=5) as federation:
        root = federation.write_files("survey", {"table": b"1" * FILE_SIZE})
        federation.run_command("publish", root, "--name", "survey", site="site01")
        link = federation.run_json("console", site="site01")
        cookie_path, output_path = federation.work_directory / "cookies", federation.work_directory / "table"
        wget = ["wget", "--quiet", "--no-proxy", "--no-hsts", "--tries=1", f"--ca-certificate={link['ca_file']}"]
        subprocess.run([*wget, f"--save-cookies={cookie_path}", "-O", "-", link["url"]], check=True, capture_output=True)
        download = [*wget, f"--load-cookies={cookie_path}", link["url"].split("/sign-in")[0] + "/download/survey?path=table"]
        with subprocess.Popen([*download, "--server-response", "-O", "-"], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            assert process.stdout and process.stderr
            output_path.write_bytes(process.stdout.read(FILE_SIZE // 2))
            process.kill()
            etag = re.findall(r"(?i)etag: (\S+)", process.stderr.read().decode())[-1]
        if output_path.stat().st_size != FILE_SIZE // 2:
            raise RuntimeError(f"the first download has {output_path.stat().st_size} bytes, expected {FILE_SIZE // 2}")
        if not IS_CONTROL:
            (root / "table").write_bytes(b"2" * FILE_SIZE)
            federation.run_command("publish", root, "--name", "survey", site="site01")
        exit_code = subprocess.run([*download, "--continue", "-O", str(output_path)]).returncode
        content = output_path.read_bytes()
        check_promise(
            content == (root / "table").read_bytes() or exit_code != 0 and content == b"1" * (FILE_SIZE // 2),
            f"wget exited {exit_code} with {content.count(b'1')} bytes of the old version and {content.count(b'2')} of the new",
        )
        remainder = subprocess.run([*download, f"--start-pos={FILE_SIZE // 2}", f"--header=If-Range: {etag}", "--server-response", "-O", "-"],
                                   capture_output=True)
        expected_status = b" 206 " if IS_CONTROL else b" 200 "
        check_promise(
            remainder.returncode == 0 and expected_status in remainder.stderr and (root / "table").read_bytes().endswith(remainder.stdout)
            and len(remainder.stdout) >= FILE_SIZE // 2,
            f"with If-Range, wget exited {remainder.returncode} with {len(remainder.stdout)} bytes: {remainder.stderr!r}",
        )


run_reproduction(run_scenario)
