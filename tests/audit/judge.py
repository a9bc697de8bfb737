"""Applies every rule to a History, and reports.

To judge a run again: python tests/audit/judge.py FOLDER
"""

import sys
from pathlib import Path

import marks
from history import History, load
from preview_rules import has_uneven_tower, runs_ahead
from rules import RULES, worker_reads


def report(history, title):
    """Prints the verdict, and says whether every promise held."""
    breaches = {"driver": [event["text"] for event in history.events["broken"]]}
    if history.events["final"]:
        breaches |= {check.__name__: list(check(history)) for check in RULES}
    else:
        breaches["driver"].append("the run did not reach its end")
    kinds = ("episode", "stall", "saved", "dropped", "read", "timeout", "checkpoint", "pass_done")
    counts = {kind: len(history.events[kind]) for kind in kinds}
    counts |= {kind: len(history.commands(kind)) for kind in ("mode", "rate")}
    counts["whole read"] = sum("whole" in read for read in history.events["read"])
    for table in marks.LEARNED:
        counts[f"{table} ahead"] = sum(runs_ahead(read, table) for read in worker_reads(history))
    counts["uneven tower"] = sum(map(has_uneven_tower, worker_reads(history)))
    counts = ", ".join(f"{count} {kind}" for kind, count in counts.items() if count)
    print(f"{title}: {counts}: {sum(map(len, breaches.values()))} violations")
    for check, found in breaches.items():
        for sentence in found[:3]:
            print(f"  {check} ({len(found)}): {sentence}")
    return not any(breaches.values())


if __name__ == "__main__":
    sys.exit(not report(History(load(Path(sys.argv[1]))), sys.argv[1]))
