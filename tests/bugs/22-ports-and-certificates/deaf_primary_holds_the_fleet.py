"""A primary takes a new worker's connections and never answers them, as when it is out of open
files, while it serves the others. The fleet must not wait for that worker.
A proxy in front of each server does the holding. With --control it does not.
"""

import asyncio
import os
import re
import subprocess
import tempfile
import threading
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

deaf_port = 0


def cli(*words):
    return subprocess.check_output(["paceline", *words, "--job", "job"], text=True)


async def copy(source, sink):
    try:
        while data := await source.read(1 << 16):
            sink.write(data)
    except OSError:
        pass
    sink.close()


async def serve(host, ports):
    async def pass_on(reader, writer):
        if writer.get_extra_info("sockname")[1] == deaf_port:
            await asyncio.sleep(600)
        try:
            port = writer.get_extra_info("sockname")[1] + 1000
            answers, server = await asyncio.open_connection(host, port)
        except OSError:
            writer.close()
        else:
            await asyncio.gather(copy(reader, server), copy(answers, writer))

    servers = [await asyncio.start_server(pass_on, host, port) for port in ports]
    await servers[0].serve_forever()


def put_proxies_before_servers():
    file = Path("job/job.toml")
    entry = r"""(name = .shard.*\naddress = ['"](.*):(\d+)['"]\n)"""
    found = re.findall(entry, file.read_text())
    need(len(found) == 3, "three servers")
    listen = lambda it: f"{it[1]}listen = '{it[2]}:{int(it[3]) + 1000}'\n"  # noqa: E731
    file.write_text(re.sub(entry, listen, file.read_text()))
    proxies = serve(found[0][1], [int(port) for _, _, port in found])
    threading.Thread(target=asyncio.run, args=(proxies,), daemon=True).start()


def step(worker, table):
    step = worker.begin()
    step.read({table: None}, timeout=60)
    return step.push({table: np.ones(4)})


def keep_training(worker, table, pushed):
    while True:
        step(worker, table)
        pushed.set()


def main():
    global deaf_port
    cli("up", "--shards", "1", "--mode", "1")
    cli("down")
    put_proxies_before_servers()
    cli("up")
    early = paceline.connect("job", name="early")
    table = early.dense("t", size=4)
    step(early, table).wait(60)
    nodes = paceline.status("job")["nodes"]
    primary = next(node for node in nodes if node["leader"] and node["role"] == "replica")
    deaf_port = 0 if CONTROL else int(primary["address"].split(":")[-1])
    late = paceline.connect("job", name="late")
    pushed = threading.Event()
    threading.Thread(target=keep_training, args=(late, table, pushed), daemon=True).start()
    try:
        steps_since = 0
        while steps_since < 20:
            early.begin(10).push({table: np.ones(4)})
            steps_since += pushed.is_set()
    except paceline.Unavailable as error:
        print("expected the fleet to go on; seen:", error)
        return True
    return False


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
