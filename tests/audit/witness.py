"""Runs on every machine of a run, and records when it could reach each of the others.

Witnesses ask each other the time over UDP. From that the judge learns the machines' clocks, and
when a majority was down or cut off, whatever injected the fault.
"""

import argparse
import json
import select
import socket
import time
from contextlib import suppress
from pathlib import Path

import marks

PERIOD = 0.1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--name", required=True, help="this machine, as the job file names it")
    parser.add_argument("machines", nargs="+", help="all the machines of the run")
    options = parser.parse_args()
    record = marks.Recorder(options.out / "witness.jsonl")
    names = {socket.gethostbyname(name): name for name in options.machines if name != options.name}
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind((options.name, options.port))

    def send(times, address):
        with suppress(OSError):  # A partition may refuse it.
            link.sendto(json.dumps(times).encode(), (address, options.port))

    while True:
        for address in names:
            send([time.time()], address)
        echoes, deadline = {}, time.monotonic() + PERIOD
        while (left := deadline - time.monotonic()) > 0 and select.select([link], [], [], left)[0]:
            message, (address, _) = link.recvfrom(200)
            if address in names:
                times = [*json.loads(message), time.time()]
                if len(times) == 2:
                    send(times, address)
                else:
                    echoes[names[address]] = times
        record("echoes", name=options.name, echoes=echoes)


if __name__ == "__main__":
    main()
