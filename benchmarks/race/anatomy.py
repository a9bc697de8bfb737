"""Prints where the time of one race went, beside the least that its machines could need."""

from hosts import Result
from report import print_table, seconds_to, target_of

_PHASES = {
    "loop": "has its batch, past the gate",
    "read": "has read the rows and the tower",
    "compute": "has computed",
    "push": "has handed its step over",
    "save": "knows that the step is saved",
}
_KINDS = "trainers", "servers"


def anatomy(result: Result, link: float | None) -> None:
    """`link` is the MB/s that a host can send, and receive."""
    if not (phases := result.get("phases")):
        return
    print(
        f"\nThe pass took {result['seconds']:.1f} s, and {1000 * phases['clock_seconds']:.0f} ms a "
        f"clock. It reached the target at {seconds_to(result, target_of(result)):.1f} s."
    )
    _limits(result, link)
    rows = [
        ["The start: has pushed its first step, s", *_cells(phases["first_step"], 1, 2)],
        ["Has pushed its fourth, s", *_cells(phases["warm"], 1, 2)],
        *(
            [f"Within a clock: {text}, ms", *_cells(phases["within_clock"].get(phase), 1000, 0)]
            for phase, text in _PHASES.items()
        ),
        ["The end: has pushed its last step, s", *_cells(phases["last_step"], 1, 2)],
        ["Has left the loop, s", *_cells(phases["finish"], 1, 2)],
    ]
    print_table(["phase", "half of the workers", "90%", "the last"], (it for it in rows if it[1:]))
    requests = ([name, *_cells(it, 1000, 0)] for name, it in phases["requests"].items() if it)
    print_table(["request", "typical, ms", "slowest 1%"], requests)
    _shares(result)
    reasons = ", ".join(f"{reason} {share:.0%}" for reason, share in phases["why_last"].items())
    half, most, last = _cells(phases["machines_compute"], 1000, 0)
    print(f"The last tenth of a clock's steps: {reasons}.")
    print(f"Half of the trainers compute a step in {half} ms, 90% in {most}, and all in {last}.")
    print(
        "{slow_machines} are over 15% slower than the median, and had {last_on_slow_machines:.0%} "
        "of those last steps.".format(**phases)
    )
    print(
        "Bursts of loss: {bursts} of {judged_clocks} clocks. "
        "The highest was {highest_clock:.1%} above its neighbours.".format(**phases)
    )


def _cells(values: list[float] | None, unit: int, digits: int) -> list[str]:
    return [f"{unit * it:.{digits}f}" for it in values or ()]


def _limits(result: Result, link: float | None) -> None:
    tower, seconds = result["phases"]["tower_seconds"], result["seconds"]
    steps = result["trained"] / result["batch"] / result["workers"]
    cores = steps * tower / (1 - result["laggards"] * 2 / 3)
    how = (
        f"{steps:.0f} steps a worker, each with {1000 * tower:.1f} ms of CPU in the forward and "
        "backward pass; laggards do a third as many"
    )
    rows = [["cores", f"{cores:.1f}", f"{seconds / cores:.1f}", how]]
    for kind, load in result["spans"][0]["load"].items() if link else ():
        moved = seconds * max(load["mean"]["in"], load["mean"]["out"])
        how = f"The mean host moved {moved:,.0f} MB one way, and can move {link:.0f} a second"
        rows.append([f"{kind}' links", f"{moved / link:.1f}", f"{seconds * link / moved:.1f}", how])
    print_table(["limit", "seconds", "the pass over it", "how it is counted"], rows)


def _shares(result: Result) -> None:
    phases, whole = result["phases"], result["spans"][0]
    rows = [
        [phase, f"{running:.0%}", f"{phases['waiting'][phase]:.0%}"]
        for phase, running in phases["running"].items()
    ]
    print_table(["a worker's time", "running", "waiting"], rows)
    print(f"Laggards' sleep is {phases['asleep']:.0%} of all, and counts as waiting in compute.")
    if parts := whole.get("step_seconds"):
        said = ", ".join(f"{part} {it / sum(parts.values()):.0%}" for part, it in parts.items())
        print(f"By the job's status: {said}.")
    shares = "user", "kernel", "stolen", "idle", "disk"
    rows = [
        [
            f"{kind}, {which}",
            *(f"{it[share]:.0%}" for share in shares),
            "{in:.0f}, {out:.0f}".format(**it),
        ]
        for kind in _KINDS
        for which, it in whole["load"].get(kind, {}).items()
    ]
    print_table(["hosts", "cores in programs", *shares[1:-1], "disk busy", "MB/s in, out"], rows)
    if replicas := result.get("replicas"):
        said = (
            f"{what} {mean:.0%} (at most {most:.0%})" for what, (mean, most) in replicas.items()
        )
        print(f"By the replicas' metrics, each waited for its {', and for its '.join(said)}.")
