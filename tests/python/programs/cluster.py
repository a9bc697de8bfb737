"""A fresh job for each program, at a fifth of the CPU that paceline.local_cluster() takes.

Most of that goes to three etcd members. No server fails here, so all jobs share a single member.
"""

import secrets
import subprocess
import tempfile
from contextlib import ExitStack, contextmanager
from pathlib import Path

import paceline

PROGRAMS = Path(paceline.__file__).with_name("bin")

_JOB_FILE = """
format = 1
id = "{id}"
secret = "{secret}"
durability = "memory"
mode = {mode!r}
settings = {{ {settings} }}
resources = {{ network_threads = 1, compute_threads = 1 }}
etcd = {{ endpoints = ["{etcd}"] }}
coordinator = [{{ name = "coordinator", address = "{host}:12000" }}]
server = [
    {{ name = "shard0", address = "{host}:12001", shard = 0 }},
    {{ name = "shard1", address = "{host}:12002", shard = 1 }},
]
"""


def _own_host():
    """One of 16 million loopback addresses, so that ports need not be chosen."""
    return "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))


@contextmanager
def _running(log, program, *arguments):
    with log.open("a") as file:
        # A preexec_fn would do too, but it makes Python copy a process that has PyTorch loaded.
        command = ["setpriv", "--pdeathsig=KILL", PROGRAMS / program, *arguments]
        process = subprocess.Popen(command, stdout=file, stderr=file)
    try:
        yield
    finally:
        process.kill()
        process.wait()


@contextmanager
def etcd():
    """Gives its endpoint."""
    host = _own_host()
    endpoint, peer = f"http://{host}:12000", f"http://{host}:12001"
    with tempfile.TemporaryDirectory() as folder:
        flags = {
            "data-dir": f"{folder}/data",
            "listen-client-urls": endpoint,
            "advertise-client-urls": endpoint,
            "listen-peer-urls": peer,
            "initial-advertise-peer-urls": peer,
            "initial-cluster": f"default={peer}",
            "unsafe-no-fsync": "true",
        }
        words = [f"--{name}={value}" for name, value in flags.items()]
        with _running(Path(folder, "log"), "paceline-etcd", *words):
            yield endpoint


@contextmanager
def job(etcd, mode="lockstep", **settings):
    """Gives the job file, whose folder is the caller's to use."""
    with tempfile.TemporaryDirectory() as folder, ExitStack() as nodes:
        path = Path(folder, "job.toml")
        values = {"id": secrets.token_hex(8), "secret": secrets.token_hex(32), "host": _own_host()}
        listed = ", ".join(f"{name} = {value}" for name, value in settings.items())
        path.write_text(_JOB_FILE.format(etcd=etcd, mode=mode, settings=listed, **values))
        for role, name in (
            ("coordinator", "coordinator"),
            ("server", "shard0"),
            ("server", "shard1"),
        ):
            log = Path(folder, f"{name}.log")
            nodes.enter_context(_running(log, "paceline-node", role, "--job", path, "--name", name))
        try:
            command(path, "found")
        except subprocess.CalledProcessError:
            print(*(log.read_text() for log in Path(folder).glob("*.log")), sep="\n")
            raise
        yield path


def command(job, *words):
    """As an operator would."""
    subprocess.run(
        [PROGRAMS / "paceline", *words, "--job", job], check=True, stdout=subprocess.PIPE
    )
