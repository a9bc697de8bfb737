"""A worker joins a fleet whose servers are too busy to shake hands: their machine takes its
connections at once, and they answer 6 s later. It is taken for cut off, and declared dead, and the
primary may be moved. A proxy in front of each server does the waiting. With --control it does not.
"""

import asyncio
import os
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude, need

swamped_until = 0.0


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
        await asyncio.sleep(swamped_until - time.monotonic())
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


def keep_training(worker, table):
    while True:
        step(worker, table)
        time.sleep(0.02)


def main():
    global swamped_until
    cli("up", "--shards", "1", "--mode", "1")
    cli("set", "silent_timeout=60", "idle_timeout=60", "stuck_timeout=60")
    cli("down")
    put_proxies_before_servers()
    cli("up")
    early = paceline.connect("job", name="early")
    table = early.dense("t", size=4)
    step(early, table).wait(60)
    threading.Thread(target=keep_training, args=(early, table), daemon=True).start()
    swamped_until = time.monotonic() + (0 if CONTROL else 6)
    late = paceline.connect("job", name="late")
    try:
        step(late, table).wait(60)
    except paceline.Error as error:
        print("its step:", error)
    verdicts = [line for line in cli("events").splitlines() if re.search("late.*reach", line)]
    print("expected no worker to be taken for cut off; seen", verdicts)
    return bool(verdicts)


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
