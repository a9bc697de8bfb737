"""Runs each script of the folders here in namespaces of its own. See README.md."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

HERE = Path(__file__).parent
BROKEN = 10  # As in support/verdict.py.
SECONDS = 600

pytestmark = [
    pytest.mark.skipif(os.geteuid() != 0, reason="the scripts' namespaces and mounts need root"),
    pytest.mark.timeout(SECONDS + 30),
]


class PromiseBroken(Exception):
    pass


def cases():
    for script in sorted([*HERE.glob("[0-9]*/*.py"), *HERE.glob("[0-9]*/*.sh")]):
        text = script.read_text()
        variants = " ".join(re.findall(r"^# Variants: (.*)", text, re.MULTILINE)).split()
        for flags in [[], *([variant] for variant in variants)]:
            yield pytest.param(script, flags, id="".join([script.stem, *flags]))


def has_loop_devices():
    return subprocess.run(["/usr/sbin/losetup", "--find"], capture_output=True).returncode == 0


def print_stacks(process):
    """Python prints them as it aborts. Children go first, since they end with the script."""
    for child in reversed(process.children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            if child.name().startswith("python"):
                child.send_signal(signal.SIGABRT)
                child.wait(1)


def run(script, flags, scratch):
    namespaces = ["--pid", "--mount-proc", "--uts", "--kill-child"]
    # On a shared disk, each script's syncs would wait for the gigabytes that the others write.
    setup = 'mount -t tmpfs -o size=40g,mode=700 none "$TMPDIR" && '
    if "\n# Uses the network" not in script.read_text():
        namespaces.append("--net")
        setup += "ip link set lo up && "
    environment = {
        **os.environ,
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}:/usr/sbin",
        "PYTHONPATH": str(HERE / "support"),
        "PYTHONFAULTHANDLER": "1",
        "PYTHONUNBUFFERED": "1",
        "OMP_NUM_THREADS": "1",
        "OPENBLAS_NUM_THREADS": "1",
        "TMPDIR": scratch,
    }
    program = "bash" if script.suffix == ".sh" else sys.executable
    # The shell stays as the namespace's first process, and reaps orphans.
    shell = ["bash", "-c", f'{setup}"$@"; exit', "-"]
    command = ["unshare", *namespaces, *shell, program, script, *flags]
    # Linux shares the cores out by session. In one, all scripts would weigh as much as one server.
    process = psutil.Popen(
        command,
        env=environment,
        cwd=HERE.parents[1],
        stdin=subprocess.DEVNULL,
        start_new_session=True,
    )
    try:
        return process.wait(SECONDS)
    except BaseException:
        print_stacks(process)
        process.kill()
        raise


@pytest.mark.parametrize(("script", "flags"), list(cases()))
def test_bug(script, flags, scratch, request):
    if "\n# Uses loop devices" in script.read_text() and not has_loop_devices():
        pytest.skip("this machine has no loop devices")
    if request.config.getoption("control"):
        flags = [*flags, "--control"]
    elif "\n# Open:" in script.read_text():
        # Not strict, since many of the bugs are races.
        request.applymarker(pytest.mark.xfail(raises=PromiseBroken, reason="open"))
    code = run(script, flags, scratch)
    if code == BROKEN:
        raise PromiseBroken(script.stem)
    assert code == 0, "the script came to no verdict"
