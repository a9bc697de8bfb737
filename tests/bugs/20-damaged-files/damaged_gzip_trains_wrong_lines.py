"""A gzip file of over 1 MiB with one flipped bit has its garbled lines trained, since its checksum
is only looked at in the last piece. Only that piece is set aside, so a good copy clears the warning
while the wrong lines stay trained and the true ones never are. With --control the file has no
flipped bit.
"""

import gzip
import random
import zlib

import numpy as np

import paceline

from verdict import conclude, on_cluster


def key_of(line):
    return zlib.crc32(line.encode()) << 31 | zlib.adler32(line.encode())


def flip_a_bit(good, text):
    """The first from byte 100,000 on that only the checksum reveals, as is so of most."""
    for place in range(100_000, 101_000):
        damaged = bytearray(good)
        damaged[place] ^= 4
        try:
            unpacked = zlib.decompress(damaged[10:-8], wbits=-15)
        except zlib.error:
            continue
        if unpacked != text and unpacked.isascii():
            return damaged
    raise AssertionError("no such bit")


def main(job, scratch, control):
    rng = random.Random(0)
    ads = [f"{rng.getrandbits(32):08x}" for _ in range(50)]
    lines = [
        f"{int(rng.random() < 0.1)},{row},{rng.choice(ads)},{rng.getrandbits(48):012x}"
        for row in range(200_000)
    ]
    text = "".join(line + "\n" for line in lines).encode()
    good, path, invented = gzip.compress(text), scratch / "hour07.csv.gz", []
    true_lines = set(lines)

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, batch in worker.steps(paceline.FilePass("clicks", scratch, batch=4096)):
                step.push({seen: (list(map(key_of, batch)), np.ones(len(batch)))}).wait()
                invented.extend(line for line in batch if line not in true_lines)

    path.write_bytes(good if control else flip_a_bit(good, text))
    try:
        train()
    except paceline.InvalidArgument as refusal:
        print(f"refused: {refusal}")
    path.write_bytes(good)
    train()
    counts = paceline.observe(job).read({"seen": list(map(key_of, lines))})["seen"].ravel()
    print("expected: once the good copy is back, just its lines have been trained, each once")
    print(f"seen: {len(invented)} lines were trained that it does not have, {invented[:2]}")
    print(f"      {(counts == 0).sum()} of its lines never were, {(counts > 1).sum()} twice")
    print(f"warnings in status: {paceline.status(job)['warnings']}")
    return bool(invented or (counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
