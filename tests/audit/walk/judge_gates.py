"""Judges the operator's two gates: exclusions before training, and promotions before serving."""

import math
from pathlib import Path

from record import FILES, ITEMS


def given(history, verb):
    return [it for it in history.commands if it["args"][0] == verb]


def excluded(history):
    """Each command that may have excluded a file, with its pass and the file's items."""
    size = ITEMS // FILES
    for command in given(history, "exclude"):
        if command["args"][2:]:
            first = int(Path(command["args"][2]).stem) * size
            yield command, command["args"][1], set(range(first, first + size))


def exclusions(history):
    """A worker has surely heard of one once a step that it pushed later is acknowledged."""
    for command, source, items in excluded(history):
        if not command["out"]:
            continue
        history.counts["exclusions"] += 1
        for pushes in history.pushes:
            since = [step for step in pushes.values() if step["t"] > command["t"]]
            heard = min((step["acked"] for step in since), default=math.inf)
            for step in since:
                if step.get("source") != source or not items.intersection(step["items"]):
                    continue
                is_restored = history.spans[step["era"]][0] > command["t"]
                if step["saved"] and (step["asked"] > heard or is_restored):
                    yield "an excluded file is trained", command, step
                history.counts["steps begun amid an exclusion"] += step["asked"] > command["t"]
        for later in given(history, "exclude"):
            is_due = later["out"] and later["args"][1] == source and later["t"] >= command["t"]
            if is_due and command["args"][2] not in str(later["out"]["excluded"]):
                yield "an exclusion is forgotten", command, later


def promotions(history):
    exports = {look["name"]: look for look in history.looks if look["kind"] == "export"}
    commands = given(history, "promote")
    done = [it for it in commands if it["out"]]

    def fitting(seen):
        """None stands for no promotion. A command that has failed may take effect at any time."""
        last = next((it for it in done[::-1] if it["t"] < seen["t0"]), None)
        since = last["t0"] if last else -math.inf
        fit = [
            it for it in commands if it["t0"] < seen["t"] and (it["t0"] >= since or not it["out"])
        ]
        return [exports[it["args"][1]] for it in fit] + ([] if last else [None])

    served = history.of("gated0", "served")
    history.counts.update({"promotions": len(done), "looks promoted": len(served)})
    for seen in served:
        allowed = [(it["v"], it["options"]["digests"]) for it in fitting(seen) if it]
        if (seen["v"], seen["digests"]) not in allowed:
            yield "a gated follower serves what is not promoted", seen
    for status in given(history, "status"):
        if status["out"] and status["out"]["can_commit"]:
            version = (status["out"]["promoted"] or {}).get("version")
            if version not in [it and it["v"] for it in fitting(status)]:
                yield "status shows another promotion", status
