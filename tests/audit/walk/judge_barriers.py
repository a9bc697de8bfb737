"""Judges who has passed a barrier, and when."""

import itertools
import math

from history import LANES


def spells_at_barriers(history, lane):
    """A rank counts from a call that returned until it leaves, ends or is declared dead."""
    who, since = f"worker{lane}", None
    is_hasty = any(
        "idle_timeout" in it["text"] for it in history.events
    )  # A nap passes for a hang.
    deaths = [it for it in history.events if it["kind"] == "death"]
    deaths = [it for it in deaths if it["text"].startswith(f"w{lane} ")]
    deaths = [it["t"] for it in deaths if "silent" in it["text"] or is_hasty]
    exits = [it["t"] for it in history.of("faults0", "exit") if it["who"] == who]
    for before, entry in itertools.pairwise([*history.records.get(who, []), {"k": "join"}]):
        if entry["k"] == "passed" and since is None:
            since = entry["t"]
        if entry["k"] in ("unname", "join") and since is not None:
            until = (
                entry["t"]
                if entry["k"] == "unname"
                else min(before["t"], entry.get("t0", math.inf))
            )
            if not any(since < time < until for time in exits):
                yield since, min([until, *(time - 1 for time in deaths if time > since - 15)])
            since = None


def meetings(history):
    """Each passing of a barrier, with each rank that it had to await, and when that one came."""
    passes, reaches = history.every("passed"), history.every("reach")
    for lane in LANES:
        own = history.of(f"worker{lane}", "reach")
        for since, until in spells_at_barriers(history, lane):
            begun = max(it["n"] for _, it in reaches if it["t"] < since + 0.5)
            for who, passed in passes:
                if since < passed["t0"] - 0.5 and passed["t"] < until and begun < passed["n"]:
                    came = next((it["t"] for it in own if it["n"] >= passed["n"]), math.inf)
                    yield who, passed, lane, came


def barriers(history):
    history.counts["barriers passed"] = len(history.every("passed"))
    for who, passed, lane, came in meetings(history):
        if came >= passed["t"]:
            yield "a barrier opened without a rank", who, passed, lane
