"""Builds the workspace's tests, and runs them one at a time with a mutant switched on."""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
import uuid
from pathlib import Path

# A mutant that loops while it allocates or writes must not take the machine with it. These are 32 GiB and 2 GiB.
LIMITS = 'ulimit -c 0; ulimit -v 33554432; ulimit -f 4194304; exec "$@"'


def build(tree):
    """Every test that `cargo test --workspace` runs, but for those in comments."""
    command = ["cargo", "test", "--workspace", "--no-run", "--quiet", "--message-format=json"]
    built = subprocess.run(command, cwd=tree, stdout=subprocess.PIPE, text=True, check=True)
    tests = []
    for message in map(json.loads, built.stdout.splitlines()):
        if message.get("executable") and message["profile"]["test"]:
            binary, folder = message["executable"], Path(message["manifest_path"]).parent
            listed = subprocess.run([binary, "--list"], stdout=subprocess.PIPE, text=True, check=True).stdout
            names = [line.removesuffix(": test") for line in listed.splitlines() if line.endswith(": test")]
            prefix = f"{folder.name}/{message['target']['name']}"
            tests += [{"title": f"{prefix} {name}", "name": name, "binary": binary, "folder": str(folder)}
                      for name in names]
    return tests


def end_leftovers(mark):
    """Kills the nodes that a stopped test has left behind. They inherited its mark, which nothing else has."""
    for environment in Path("/proc").glob("[0-9]*/environ"):
        with contextlib.suppress(OSError):
            if mark.encode() in environment.read_bytes():
                os.kill(int(environment.parent.name), signal.SIGKILL)


def run(test, variables, timeout=None):
    """Gives "passed", "failed" or "timed out", and what the test printed."""
    mark = uuid.uuid4().hex
    environment = {**os.environ, **variables, "MUTANTS_RUN": mark, "CARGO_MANIFEST_DIR": test["folder"]}
    # Or else a property test would save one mutant's failure, and try it first on every other.
    environment["PROPTEST_DISABLE_FAILURE_PERSISTENCE"] = "1"
    command = ["sh", "-c", LIMITS, "sh", test["binary"], "--include-ignored", "--exact", test["name"]]
    with tempfile.TemporaryFile() as output:
        try:
            ended = subprocess.run(command, cwd=test["folder"], env=environment, timeout=timeout,
                                   stdin=subprocess.DEVNULL, stdout=output, stderr=output)
            outcome = "failed" if ended.returncode else "passed"
        except subprocess.TimeoutExpired:
            outcome = "timed out"
        if outcome != "passed":
            end_leftovers(mark)
        output.seek(0)
        return outcome, output.read(100_000).decode(errors="replace")


def survey(test):
    """Runs a test with no mutant on, to learn how long it takes and which mutants it reaches."""
    with tempfile.NamedTemporaryFile("r") as reached:
        began = time.monotonic()
        outcome, output = run(test, {"MUTANTS_REACHED": reached.name})
        return {**test, "outcome": outcome, "output": output, "seconds": time.monotonic() - began,
                "reaches": sorted(set(map(int, reached)))}


def judge(mutant, tests):
    """Runs the tests that reach a mutant, cheapest first, until one catches it.

    A busy machine can fail a test too. So a test has caught a mutant only if it fails with it, passes without it, and
    fails with it again. Any other failure is kept under `doubts`.
    """
    reaching = [test for test in tests if mutant["id"] in test["reaches"]]
    switch, doubts = {"MUTANT": str(mutant["id"])}, []
    for test in sorted(reaching, key=lambda test: test["seconds"]):
        timeout = 30 + 5 * test["seconds"]
        outcome, output = run(test, switch, timeout)
        if outcome == "passed":
            continue
        control, _ = run(test, {}, timeout)
        if control == "passed" and run(test, switch, timeout)[0] != "passed":
            return {"verdict": "caught", "by": f"{test['title']} {outcome}", "output": output, "doubts": doubts}
        doubts.append({"test": test["title"], "without the mutant": control, "output": output})
    return {"verdict": "survived", "doubts": doubts}
