"""Stores a click model for each form in which people save one table, with its file and scores.

    python tests/formats/record_forms.py tests/formats/forms-0.9.0.tar.xz

Run it with release 0.9.0 installed. tests/python/test_stored_models.py reads the same files.
"""

import gzip
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import paceline

PROGRAM = Path(sys.executable).with_name("paceline")
HEADER = ["click", "city", "price", "age", "new", "tags"]
CITIES = ["Paris", "New York", "Köln", "Rome"]
PRICES = [0.5, 2.25, 12.125, 1250.0, 2375.5]
TRAIN = ["--workers=1", "--batch=30", "--holdout=0", "--json"]


def rows(price=str, truth=("True", "False"), gap="", age=str, tags="{}|{}"):
    return [
        [
            str(int(n % 3 == 0)),
            CITIES[n % 4],
            price(PRICES[n % 5]),
            age(20 + n % 7) if n % 11 else gap,
            truth[n % 2],
            tags.format(f"t{n % 3}", f"u{n % 2}"),
        ]
        for n in range(60)
    ]


def comma(price):
    return str(price).replace(".", ",")


def german(price):
    return f"{price:,.3f} €".translate(str.maketrans(",.", ".,"))


def text(table, mark=",", end="\n", quotes=False):
    def cell(it):
        return f'"{it}"' if quotes or mark in it else it

    return "".join(mark.join(map(cell, row)) + end for row in table)


def indexed(table, first=0):
    return [[str(at + first - 1) if at else "", *row] for at, row in enumerate(table)]


def criteo(category):
    return text(
        [[row[0], *[row[3]] * 13, *[category(n % 9)] * 26] for n, row in enumerate(rows())], "\t"
    )


def forms():
    """Each with 0.9.0's options for it."""
    plain, commas = [HEADER, *rows()], [HEADER, *rows(comma)]
    clean, capitals = text(plain), ("TRUE", "FALSE")
    with_ids = [[row[0], *row[2:4]] for row in rows()]
    files = {
        "clean": clean,
        "no-last-line-end": clean.rstrip(),
        "gzip": gzip.compress(clean.encode(), mtime=0),
        "excel-utf8": "\ufeff" + text([HEADER, *rows(truth=capitals)], end="\r\n"),
        "excel-1252": text(plain, end="\r\n").encode("cp1252"),
        "excel-mac": text(plain, end="\r"),
        "excel-german": "\ufeff" + text(commas, ";", "\r\n"),
        "excel-german-money": text([HEADER, *rows(german)], ";", "\r\n"),
        "excel-german-tabs": text(commas, "\t", "\r\n"),
        "excel-dollars": text([HEADER, *rows("${:,.3f}".format)], end="\r\n"),
        "excel-sep": "sep=;\r\n" + text(commas, ";", "\r\n"),
        "excel-title": "Clicks,,,,,\n,,,,,\n" + clean,
        "excel-empty-columns": text([[*row, "", ""] for row in plain]),
        "excel-empty-rows": clean + ",,,,,\n" * 2,
        "sheets-german": text(commas),
        "pandas-index": text(indexed([HEADER, *rows(age="{}.0".format)])),
        "pandas-semicolons": text(plain, ";"),
        "pandas-lists": text([HEADER, *rows(tags="['{}', '{}']")]),
        "pandas-numbered-features": text([["1", "2", "click"], *(it[::-1] for it in with_ids)]),
        "r-write-csv": text(indexed([HEADER, *rows(truth=capitals, gap="NA")], 1), quotes=True),
        "r-write-csv2": text(indexed([HEADER, *rows(comma, capitals, "NA")], 1), ";", quotes=True),
        "r-write-table": text(plain, " ", quotes=True),
        "spark": text([HEADER, *rows(truth=("true", "false"))]).replace(",,", ',"",'),
        "spark-parts-joined": text(plain[:31]) + text([HEADER, *plain[31:]]),
        "mysql": text([HEADER, *rows(gap="\\N")], "\t"),
        "bars": text([HEADER, *rows(tags="{};{}")], "|"),
        "padded": clean.replace(",", ", "),
        "capitals": text([[name.upper() for name in HEADER], *rows()]),
        "label-last": text([row[::-1] for row in plain]),
        "comments": "# Monday\n" + clean + "\n# The end\n",
        "apostrophes": text([HEADER, *rows(tags="[{}'s {}'s]")]),
        "versions": text([HEADER, *rows(comma, age="{}.1".format)], ";"),
        "pairs": text([HEADER, *rows(age="3,{}".format)], "\t"),
        "criteo": criteo(lambda n: f"68fd1e6{n}"),
        "criteo-words": criteo(lambda n: f"word{n}"),
        "no-header": text(rows()),
        "no-header-german": text(rows(comma), ";"),
        "numpy": "# click,price,age\n" + text(with_ids),
        "libsvm": "".join(f"{row[0]} {n % 7}:1 9:{row[2]}\n" for n, row in enumerate(rows())),
    }
    return {name: (data, []) for name, data in files.items()} | {
        "label-by-position": (clean, ["--label=0"]),
        "pandas-numbered": (text([list("012345"), *rows()]), ["--label=0"]),
    }


def run(job, command, name, model, *options):
    words = [PROGRAM, command, f"{name}.data", f"--model={model}", f"--job={job}", *options]
    return subprocess.run(words, capture_output=True, text=True, check=False)


def record(job, name):
    data, options = forms()[name]
    Path(f"{name}.data").write_bytes(data if isinstance(data, bytes) else data.encode())
    run(job, "train", name, name, *TRAIN, *options).check_returncode()
    return {model: run(job, "predict", name, model).stdout.split() for model in (name, "clean")}


def main(archive):
    with paceline.local_cluster(shards=1, replicas=1) as job, ThreadPoolExecutor(4) as pool:
        first, *others = forms()
        scores = {first: record(job, first)}
        scores |= zip(others, pool.map(lambda name: record(job, name), others), strict=True)
        paceline.checkpoint("checkpoint", job)
    Path("scores.json").write_text(json.dumps(scores))
    anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
    subprocess.run(["tar", *anonymous, "-I", "xz -9", "-cf", archive, "."], check=True)


if __name__ == "__main__":
    target = Path(sys.argv[1]).absolute()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        main(target)
