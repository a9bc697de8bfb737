"""Reads what the adapter of releases up to 0.7.0 has left in a job. It deletes none of it."""

import json
import struct
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

import paceline
from paceline._errors import InvalidArgument
from paceline._kept import Kept
from paceline._packed import Packed
from paceline.torch.model.encoding import decode
from paceline.torch.state.script_state import STATE, Rates, ScriptState

_EPOCHS, _REST, _MODEL = "paceline.epochs.v1", "paceline.rest.v1", "paceline.model"
_REST_LABEL = struct.Struct("<qII")  # The job's clock, and checksums of the pass and the epoch.


def edits(observer: paceline.Observer) -> list[dict[str, Any]]:
    """The latest of the job's loads and edits."""
    found = _read(observer, _MODEL, ["edits"])
    return list(json.loads(found["edits"])["edits"]) if found else []


def refuse_repeated_edit(observer: paceline.Observer, epoch: str | None, is_replay: bool) -> None:
    """Old edits have no names, so a named one that may be the same is refused.

    `is_replay` says that the script has come here through a loop that the old release trained.
    """
    old = [it for it in edits(observer) if it["loop"] is None and not it["is_warm_start"]]
    if epoch is not None:
        where = f"epoch '{epoch}'" if any(it["epoch"] == epoch for it in old) else None
    elif is_replay:
        is_between = any(it["epoch"] is None and not it["at_start"] for it in old)
        where = "script" if is_between else None
    else:
        launches = _read(observer, _MODEL, {f"open edits of rank {it['rank']}" for it in old})
        where = "launch" if any(map(json.loads, launches.values())) else None
    if where:
        raise InvalidArgument(
            f"release 0.7.0 has made an edit in this {where}, which has no name, so editing(name) "
            "might repeat it. Let 0.7.0 finish that, and go on from there with this release"
        )


def refuse_live_rest(observer: paceline.Observer) -> None:
    """The gradient of a pass's last batches, which were saved before a step was made on it."""
    found = _read(observer, _REST, ["label", "gradient", "proof"])
    if not (found.get("label") and found.get("gradient")):
        return
    clock = _REST_LABEL.unpack(found["label"])[0]
    if clock == observer.read({}).clock or found.get("proof") == _proof_of(observer, found):
        raise InvalidArgument(
            "the job keeps the gradient of some batches, on which a script of release 0.7.0 has "
            "yet to step. Take one more step under 0.7.0, or give those batches up with "
            f"`paceline table drop {_REST}`"
        )


def finished_epochs(observer: paceline.Observer, name: str) -> int:
    return int(_read(observer, _EPOCHS, [name]).get(name, 0))


def load_epoch_state(
    observer: paceline.Observer, name: str, finished: int, state: ScriptState
) -> None:
    """Gives the script what it had after so many epochs."""

    def saved(key: str) -> bytes | None:
        if not (found := _read(observer, _EPOCHS, [f"{name}/{key}"])):
            return None
        since, value, before = decode(found[f"{name}/{key}"])
        return bytes(value if since <= finished else before)

    rates = state.rates
    found = [
        (it, decode(data))
        for key, it in _keyed(rates.schedulers())
        if (data := saved(f"scheduler/{key}"))
    ]
    # Most are kept as a position. A plateau has the rates that all have led to, so it comes last.
    for scheduler, value in sorted(found, key=lambda it: not isinstance(it[1], int)):
        if isinstance(value, int):
            rates.go_on_from(scheduler, value)
        else:
            scheduler.load_state_dict(value[0])
            _set_options(rates, scheduler.optimizer.param_groups, value[1])
    if data := saved("rates"):
        for group, factor in zip(rates.groups, decode(data), strict=False):
            group["lr"] = group["initial_lr"] * factor if group.get("initial_lr") else group["lr"]
    for key, value in list(state.values.items()):
        if (data := saved(STATE + key)) is None:
            continue
        if not state.is_kept_anyway(value):
            state.load({STATE + key: data})
        elif hasattr(value, "param_groups"):
            _set_options(rates, value.param_groups, decode(data))


def _keyed(schedulers: Iterable[Any]) -> Iterator[tuple[str, Any]]:
    counts: Counter[str] = Counter()
    for scheduler in schedulers:
        kind = type(scheduler).__name__
        yield f"{kind}.{counts[kind]}", scheduler
        counts[kind] += 1


def _set_options(rates: Rates, groups: list[dict[str, Any]], saved: list[dict[str, Any]]) -> None:
    known = {
        id(group): {key: it for key, it in options.items() if key in (*group, "paceline_base_rate")}
        for group, options in zip(groups, saved, strict=False)
    }
    rates.restore({"rates": [known.get(id(group), {}) for group in rates.groups]})


def _proof_of(observer: paceline.Observer, rest: dict[str, bytes]) -> bytes | None:
    """Commands move the clock too, so the old release kept checksums of the gradient's weights."""
    gradient = decode(rest["gradient"])
    rows = (Packed(tables, counts, keys.numpy()) for tables, counts, keys, _ in gradient["rows"])
    try:
        weights = observer.read(Packed.join([Packed.dense(gradient["dense"]), *rows]).merged())
    except InvalidArgument:  # A table has been dropped.
        return b""
    checksums = [zlib.crc32(it.tobytes()) for it in weights.values()]
    return rest["label"] + struct.pack(f"<{len(checksums)}I", *checksums)


def _read(observer: paceline.Observer, table: str, names: Iterable[str]) -> dict[str, bytes]:
    return Kept(table).read(observer, names) if table in observer.tables() else {}
