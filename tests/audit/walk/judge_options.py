"""Judges what options.py records. It uses no code of the product."""

import collections
import functools

import numpy as np

CLAMP, MAX_NORM = (-0.5, 0.25), 2.3
MAX_ROWS, PER_STEP, FLOOD = 6000, 8, 30_000
OLD = 1 << 40
DIVIDED = ("sized", "flood", "churn")  # A reshard divides their max_rows anew.
# The most that a row is off, as a share of its norm, after being rounded twice.
ERRORS = {32: 0, 16: 0.008, 8: 0.03, 4: 0.45, "auto": 0.008, 2: 1.6}


def step_id(lane, seq):
    return (lane << 24) + seq


def old_rows_of(step, count):
    """The rows, of those that the table `gone` has from the start, to which a step adds 1."""
    return [OLD + (step * 2654435761 + 7919 * i) % count for i in range(4)]


def weight(key):
    return (key - OLD) * 40503 % 65521 + 1


def warm_rows_of(step, count):
    """Of the table `warm`. Its rows are in a tenth of the steps, or in all, or in between."""
    return np.flatnonzero(np.random.default_rng(step).random(count) < np.linspace(0.1, 1, count))


@functools.cache
def warm_weight(step, count):
    return int(weight(warm_rows_of(step, count)).sum())


def within_limits(extremes):
    low, high, norm = extremes
    return low >= CLAMP[0] and high <= CLAMP[1] and norm <= MAX_NORM * (1 + 1e-5)


def wrong_steps(seen, steps):
    """`steps` has the pushes that this version holds, by step_id."""
    if seen["odd"]:
        yield "a row is not what its one push made it", seen["odd"]
    for name in ("packed", "rough"):
        if differ := set(seen[name]) ^ set(steps):
            yield "a table's keys are not those of the version's steps", name, sorted(differ)[:5]
    for key, error in zip(seen["rough"], seen["errors"], strict=True):
        if step := steps.get(key):
            is_exact = step["bits"] == "auto" and step["bound"] == 0
            if not error <= (0 if is_exact else ERRORS[step["bits"]]):
                yield "a row is rounded more than its worker allowed", error, step
    count, noise = seen["tower"]
    if abs(count - len(steps)) > 0.25 + len(steps) / 10_000 or noise > 0.5 + len(steps) ** 0.5:
        yield "a rounded tower is not the sum of its steps", count, noise, len(steps)
    if not within_limits(seen["extremes"]):
        yield "a saved weight is beyond its constraints", seen["extremes"]


def wrong_old_rows(seen, steps, count):
    total = sum(weight(key) for step in steps for key in old_rows_of(step, count))
    if seen["old"] != [count, total]:
        yield "a large table is not the sum of its steps", seen["old"], count, total


def wrong_warm_rows(seen, steps, count):
    if seen["warm"][0] != (total := sum(warm_weight(step, count) for step in steps)):
        yield "hot and cold rows are not the sum of their steps", seen["warm"], total


def wrong_sizes(seen, steps):
    if len(seen["sized"]) > MAX_ROWS or seen["churn"] > 150:
        yield "a table has more than max_rows", len(seen["sized"]), seen["churn"]
    kept = collections.Counter(key // PER_STEP for key in seen["sized"])
    floods = {name for name, step in steps.items() if step["flood"]}
    if strays := (kept.keys() - steps.keys()) | (dict(seen["floods"]).keys() - floods):
        yield "a bounded table has a row of no saved step", sorted(strays)[:5]
    if len(seen["sized"]) < min(MAX_ROWS * 0.9, PER_STEP * len(steps)):
        yield "a table that is not full has evicted", len(seen["sized"]), len(steps)
    if sum(dict(seen["floods"]).values()) < FLOOD * min(len(floods), 5):
        yield "a large round has lost keys", seen["floods"], sorted(floods)
    latest = sorted(steps, key=lambda name: steps[name]["t"])[-20:]
    top = max((step["clock"] for step in steps.values()), default=0)
    if gone := [it for it in latest if steps[it]["clock"] >= top - 3 and kept[it] < PER_STEP]:
        yield "the newest rows are evicted", gone


def wrong_erasures(look, steps, erasures, had):
    """`had` is what the era began without. An erasure that timed out may take effect later."""
    pushed = {name * PER_STEP + i for name in steps for i in range(3)}
    held = set(look["options"]["gone"])
    excused = set(had)
    for erasure in erasures:
        keys = (set(erasure["keys"]) & pushed) - had
        if erasure["t0"] < look["t1"]:
            excused |= keys
        if keys & held and erasure["done"] and erasure["t"] < look["t0"]:
            yield "an erased id is still there", erasure["t"], sorted(keys & held)[:5]
        if keys & held and keys - held:
            yield "an erasure is applied in part", erasure["t"]
    if held - pushed or held & had:
        yield "an id has come back", sorted((held - pushed) | (held & had))[:5]
    if lost := pushed - held - excused:
        yield "an id that nobody erased is gone", sorted(lost)[:5]


def may_lie_between(erasure, *looks):
    has_begun = erasure["t0"] < max(it["t1"] for it in looks)
    return has_begun and (not erasure["done"] or erasure["t"] > min(it["t0"] for it in looks))


def judge(looks, pushes, erasures, origins, counts, *, sizes, reshards):
    """Yields a rule and its details for each breach.

    Each look has its `era` and its `held` steps. `origins` has the look that began each era.
    """
    first = {}
    for look in looks:
        seen = look["options"]
        steps = {name: pushes[name] for name in look["held"] if pushes[name]["options"]}
        had = set()
        if origin := origins.get(look["era"]):
            had = {name * PER_STEP + i for name in origin["held"] for i in range(3)}
            had -= set(origin["options"]["gone"])
        mine = [it for it in erasures if it["era"] == look["era"]]
        wrong = [*wrong_steps(seen, steps), *wrong_sizes(seen, steps)]
        wrong += wrong_old_rows(seen, steps, sizes["old_rows"])
        wrong += wrong_warm_rows(seen, steps, sizes["warm_rows"])
        wrong += wrong_erasures(look, steps, mine, had)
        for rule, *details in wrong:
            yield rule, look["kind"], look["v"], look["t0"], *details
        counts["versions with options"] += 1
        # The same steps give the same bits, whoever holds them, but for erasures.
        is_restored = origin and origin["held"] == look["held"]
        twin = origin if is_restored else first.setdefault((look["era"], *sorted(steps)), look)
        if twin is not look:
            counts[f"compared in bits: {look['kind']}"] += 1
            theirs = twin["options"]["digests"]
            names = [name for name, it in seen["digests"].items() if it != theirs[name]]
            if twin["v"] != look["v"] and any(may_lie_between(it, twin, look) for it in mine):
                names = [name for name in names if name not in ("gone", "churn")]
            if twin["v"] != look["v"] and any(may_lie_between(it, twin, look) for it in reshards):
                names = [name for name in names if name not in DIVIDED]
            if names:
                yield "two copies differ", names, *((it["kind"], it["v"]) for it in (twin, look))
