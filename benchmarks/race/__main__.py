"""Races systems through one pass over a click log, with real PyTorch compute and 5% laggards.

    python benchmarks/race run paceline rpc lockstep:laggards=0 --models dlrm --out results.jsonl
    python benchmarks/race report results.jsonl

An entry is a system, with any fields of race.py's Race after colons. Systems: paceline, lockstep,
async and tour (Paceline's default, its other modes, and all six switches); torchrec, ddp, rpc and
hogwild. They run in turn for each model, seed and optimizer. Run the same command on every host.
"""

import argparse
import dataclasses
import importlib
import itertools
import json
import random
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

from logs import Log
from models import TOWERS
from race import PACELINE_SYSTEMS, SETTINGS, Race, Site, processes, wait_for
from report import report

_RUNNERS = {
    **dict.fromkeys(PACELINE_SYSTEMS, ("on_paceline", "run")),
    **dict.fromkeys(("torchrec", "ddp"), ("on_sync_peers", "run")),
    "rpc": ("on_async_peers", "run_rpc"),
    "hogwild": ("on_async_peers", "run_hogwild"),
}


def races(options: argparse.Namespace) -> Iterator[tuple[str, Race]]:
    kinds = {field.name: field.type for field in dataclasses.fields(Race)}
    for model, seed, optimizer, entry in itertools.product(
        options.models, options.seeds, options.optimizers, options.entries
    ):
        system, *changes = entry.split(":")
        texts = dict(change.split("=", 1) for change in [*options.all, *changes])
        family = "async" if system in ("rpc", "hogwild") else "lockstep"
        best = {"optimizer": optimizer}
        best |= SETTINGS[model].get(texts.get("optimizer", optimizer), {}).get(family, {})
        fields = best | {name: kinds[name](text) for name, text in texts.items()}
        yield entry, Race(system, model, seed=seed, **fields)


def run(options: argparse.Namespace, scratch: Path) -> Iterator[str]:
    processes.set_forkserver_preload(["torch", "torch._dynamo"])
    site = Site(options.servers, options.trainers, options.me, options.port, scratch)
    hosts, written, served = (
        len({*site.servers, *site.trainers}),
        None,
        site.store(serve=site.keeps_time),
    )
    for number, (entry, race) in enumerate(list(races(options)), 1):
        site = dataclasses.replace(site, number=number)
        if written != (wanted := (race.model, race.seed, race.examples)):
            Log.write(race, scratch)
            written = wanted
        store = site.store()
        store.add("hosts", 1)
        wait_for(store, "hosts", hosts)
        module, function = _RUNNERS[race.system]
        getattr(importlib.import_module(module), function)(site, race)
        yield json.dumps(
            {"entry": entry, **dataclasses.asdict(race), **json.loads(store.get("result"))}
        )
    served.add("left", 1)
    if site.keeps_time:
        wait_for(served, "left", hosts)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "race", description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("report").add_argument("files", nargs="+", type=open)
    add = commands.add_parser("run").add_argument
    add("entries", nargs="+")
    add("--models", nargs="+", default=["dlrm"], choices=TOWERS)
    add(
        "--optimizers", nargs="+", default=["adam"], choices=["adagrad", "adam", "nadam", "shampoo"]
    )
    add("--seeds", nargs="+", default=[1], type=int)
    add("--all", nargs="+", default=[], metavar="FIELD=VALUE", help="for every entry")
    add("--out", default="/dev/null", help="a file to add the results to")
    add("--scratch", help="a folder on a disk, for the log and the replicas")
    add("--servers", nargs="+", default=["127.0.0.1"], help="hosts")
    add("--trainers", nargs="+", default=["127.0.0.1"], help="hosts")
    add("--me", default="127.0.0.1", help="this host")
    add("--port", default=random.randrange(10_000, 16_000), type=int, help="the same on every host")
    return parser.parse_args()


def main() -> None:
    options = parse()
    if options.command == "report":
        report(line for file in options.files for line in file)
        return
    lines = []
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the race's processes end.
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch, open(options.out, "a") as out:
        for line in run(options, Path(scratch)):
            print(line, file=out, flush=True)
            lines.append(line)
    report(lines)


main()
