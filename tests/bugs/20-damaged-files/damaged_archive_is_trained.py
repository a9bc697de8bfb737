"""A file "that is damaged anywhere is refused". A zip or tar archive that is damaged where its
second member starts has that member left out, and a tar.gz of certain sizes has garbled rows
trained since its checksum is never reached. `train` exits with 0. With --control nothing is
damaged.
"""

import gzip
import io
import json
import random
import subprocess
import tarfile
import zipfile
import zlib

from verdict import conclude, on_cluster


def table(rows, seed):
    rng = random.Random(seed)
    lines = (f"{rng.randrange(2)},a{rng.getrandbits(40):010x}\n" for _ in range(rows))
    return ("label,ad\n" + "".join(lines)).encode()


def tar_of(*members):
    packed = io.BytesIO()
    with tarfile.open(fileobj=packed, mode="w", format=tarfile.GNU_FORMAT) as archive:
        for index, text in enumerate(members):
            entry = tarfile.TarInfo(f"{index}.csv")
            entry.size = len(text)
            archive.addfile(entry, io.BytesIO(text))
    return packed.getvalue()


def zeroed(data, at):
    return data[:at] + bytes(4096) + data[at + 4096 :]


def with_another_ad(good):
    """Flips one bit of the packed bytes, such that a letter of one row changes."""
    plain = gzip.decompress(good)
    for place in range(50_000, 60_000):
        damaged = bytearray(good)
        damaged[place] ^= 4
        try:
            other = zlib.decompress(damaged[10:-8], wbits=-15)
        except zlib.error:
            continue
        changes = [(a, b) for a, b in zip(plain, other, strict=False) if a != b]
        if len(other) == len(plain) and changes and all(min(each) >= 97 for each in changes):
            return bytes(damaged)
    raise AssertionError("no such bit")


def main(job, scratch, control):
    first, second = table(3000, 0), table(3000, 1)
    packed = io.BytesIO()
    with zipfile.ZipFile(packed, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.writestr("0.csv", first)
        archive.writestr("1.csv", second)
        in_zip = archive.getinfo("1.csv").header_offset
    zipped, tar = packed.getvalue(), tar_of(first, second)
    in_tar = 512 + -(-len(first) // 512) * 512
    tar_gz = gzip.compress(tar_of(table(18_500, 0)))
    flipped = zipped[:in_zip] + b"Q" + zipped[in_zip + 1 :]
    cases = [
        ("zip, one flipped bit", 6000, zipped, flipped),
        ("zip, a block of zeros", 6000, zipped, zeroed(zipped, in_zip)),
        ("tar, a block of zeros", 6000, tar, zeroed(tar, in_tar)),
        ("tar, cut after its first member", 6000, tar, tar[:in_tar]),
        ("tar.gz, one flipped bit", 18_500, tar_gz, with_another_ad(tar_gz)),
    ]
    broken = False
    for index, (name, rows, good, damaged) in enumerate(cases):
        (path := scratch / "clicks").write_bytes(good if control else damaged)
        command = ["paceline", "train", str(path), "--job", job, "--model", f"m{index}", "--json"]
        command += ["--holdout", "0", "--batch", "256"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=100)
        assert done.returncode in (0, 2), done.stderr
        trained = 0 if done.returncode else json.loads(done.stdout)["examples"]
        expected = f"{rows} trained" if control else "a refusal"
        print(
            f"{name}: expected {expected}; exit code {done.returncode}, {trained} of {rows} trained"
        )
        broken |= trained != (rows if control else 0)
    return broken


if __name__ == "__main__":
    conclude(on_cluster, main)
