"""Runs the expected-failure test of each bug in the README's known issues.

Each script starts its own cluster, and ends with a line that starts with FAIL while its bug exists. FAIL is the expected
result. PASS is reported but accepted, because many scripts depend on timing. A script whose setup fails has no verdict, and
is started again. One that never reaches a verdict is a broken test.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TEST_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = TEST_DIRECTORY.parent.parent
TIMEOUT_SECONDS = 600
MAX_ATTEMPT_COUNT = 3
OUTPUT_TAIL_LINE_COUNT = 30
RELEASES_BY_VARIABLE = {
    "REFQUORUM_TEST_OLD_BINARY": "0.1.0",
    "REFQUORUM_TEST_0_2_BINARY": "0.2.0",
    "REFQUORUM_TEST_RELEASED_BINARY": "0.6.0",
    "REFQUORUM_TEST_0_7_BINARY": "0.7.0",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bug_ids", nargs="*", metavar="ID", help="an id of bugs.toml; by default all")
    parser.add_argument("--binary", type=Path, default=PROJECT_DIRECTORY / "target/release/refquorum")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, so that every script must pass")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 3))
    return parser.parse_args()


def load_scripts() -> dict[str, list[str]]:
    """Returns the scripts of each bug id. Exits unless bugs.toml, the known issues and the script files agree."""
    scripts_by_id: dict[str, list[str]] = tomllib.loads((TEST_DIRECTORY / "bugs.toml").read_text())
    documented_ids = set(re.findall(r"^- \*\*(B\d+)\*\*", (PROJECT_DIRECTORY / "README.md").read_text(), re.MULTILINE))
    if difference := documented_ids ^ set(scripts_by_id):
        sys.exit(f"README.md and bugs.toml differ in the ids {sorted(difference)}")
    paths = (path for path in TEST_DIRECTORY.glob("*/*.py") if not path.stem.endswith("_support"))
    listed_scripts = {script.split()[0] for scripts in scripts_by_id.values() for script in scripts}
    if difference := listed_scripts ^ {f"{path.parent.name}/{path.stem}" for path in paths}:
        sys.exit(f"bugs.toml and the script files differ in {sorted(difference)}")
    return scripts_by_id


def check_mount_permission() -> bool:
    with tempfile.TemporaryDirectory() as directory:
        if subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], capture_output=True).returncode:
            return False
        subprocess.run(["umount", directory], check=True)
        return True


def capture_output(path: Path, options: list[str], arguments: argparse.Namespace) -> list[str]:
    """Runs the script at `path` in a process group and a temporary directory of its own."""
    command = [sys.executable, str(path), str(arguments.binary.resolve()), *["--control"] * arguments.control, *options]
    with (
        tempfile.TemporaryDirectory(prefix="known-bug-", ignore_cleanup_errors=True) as directory,
        tempfile.TemporaryFile("w+", errors="replace") as output_file,
    ):
        environment = {
            **os.environ,
            "PYTHONPATH": str(TEST_DIRECTORY),
            "PYTHONDONTWRITEBYTECODE": "1",
            **{name: str(PROJECT_DIRECTORY / "target" / release / "refquorum") for name, release in RELEASES_BY_VARIABLE.items()},
            "REFQUORUM_TEST_DEPLOY_DIRECTORY": str(PROJECT_DIRECTORY / "deploy"),
            "TMPDIR": directory,
        }
        process = subprocess.Popen(command, stdout=output_file, stderr=output_file, env=environment, start_new_session=True)
        try:
            process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            print(f"ERROR: no result after {TIMEOUT_SECONDS} s", file=output_file)
        output_file.seek(0)
        return output_file.read().splitlines()


def run_script(bug_id: str, script: str, can_mount: bool, arguments: argparse.Namespace) -> str:
    """Prints the result, and returns its first word."""
    name, *options = script.split()
    path, start_time = TEST_DIRECTORY / f"{name}.py", time.monotonic()
    if not can_mount and re.search(r"permission\s+to\s+mount", path.read_text()):
        print(f"{bug_id} {script} SKIP: this user cannot mount a file system", flush=True)
        return "SKIP"
    for _ in range(MAX_ATTEMPT_COUNT):
        lines = capture_output(path, options, arguments)
        verdict = next((line for line in reversed(lines) if line.startswith(("PASS:", "FAIL:", "ERROR:"))), "ERROR: no result")
        result = verdict.partition(":")[0]
        details = lines[-OUTPUT_TAIL_LINE_COUNT:] if result == "ERROR" else []
        print("\n    ".join([f"{bug_id} {script} ({time.monotonic() - start_time:.0f} s) {verdict[:300]}", *details]), flush=True)
        if result != "ERROR":
            break
    return result


def main() -> int:
    arguments, scripts_by_id, can_mount = parse_arguments(), load_scripts(), check_mount_permission()
    if unknown_ids := set(arguments.bug_ids) - set(scripts_by_id):
        sys.exit(f"bugs.toml does not have the ids {sorted(unknown_ids)}")
    ids_by_script = {script: bug_id for bug_id in arguments.bug_ids or scripts_by_id for script in scripts_by_id[bug_id]}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = dict(zip(ids_by_script, executor.map(lambda script: run_script(ids_by_script[script], script, can_mount, arguments), ids_by_script)))
    for script, result in results.items():
        if result == "ERROR" or (result == "PASS" and not arguments.control):
            print(f"unexpected {result}: {ids_by_script[script]} {script}")
    counts = Counter(results.values())
    print("known bugs: " + ", ".join(f"{result}={counts[result]}" for result in ("FAIL", "PASS", "SKIP", "ERROR")))
    return int(counts["ERROR"] > 0 or (arguments.control and counts["FAIL"] > 0))


sys.exit(main())
