"""Spare machines beside other features. tests/host has their takeover."""

import random
import subprocess
import tomllib
from pathlib import Path

import paceline

PROGRAM = Path(paceline.__file__).parent / "bin" / "paceline"


def new_spares_of_a_reshard(tmp_path, is_spare_lost):
    """The hosts of the spare servers that it prepares, and the spare machine."""
    subnet = f"127.{random.SystemRandom().randint(1, 250)}.{random.SystemRandom().randint(0, 250)}"
    host, spare = f"{subnet}.1", f"{subnet}.2"
    (tmp_path / "hosts").write_text(host)
    (tmp_path / "spares").write_text(spare)

    def command(words):
        return [PROGRAM, *words.split(), "--job", "job"]

    def run(words):
        subprocess.run(command(words), cwd=tmp_path, check=True)

    run(f"init --hosts hosts --spare-hosts spares --shards 1 --replicas 1 --data-dir {tmp_path}/d")
    machines = [
        subprocess.Popen(command(f"host --name {it}"), cwd=tmp_path) for it in (host, spare)
    ]
    try:
        run("found")
        if is_spare_lost:
            machines[1].kill()
            machines[1].wait()
        run("reshard 2 --prepare --hosts hosts")
    finally:
        for machine in machines:
            machine.kill()
            machine.wait()
    servers = tomllib.loads((tmp_path / "job/job.toml").read_text())["next_server"]
    return [it["address"].split(":")[0] for it in servers if it.get("spare")], spare


def test_a_reshard_keeps_a_spare_machines_servers(tmp_path):
    hosts, spare = new_spares_of_a_reshard(tmp_path, is_spare_lost=False)
    assert hosts == [spare] * 2


def test_a_reshard_gives_no_servers_to_a_spare_machine_that_is_down(tmp_path):
    hosts, spare = new_spares_of_a_reshard(tmp_path, is_spare_lost=True)
    assert spare not in hosts
