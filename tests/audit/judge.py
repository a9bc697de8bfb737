"""The promises, as rules over a History. Each yields a sentence for every breach.

To judge a run again: python tests/audit/judge.py FOLDER
"""

import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, islice, pairwise
from math import inf
from pathlib import Path

import marks
from history import History, load, rows_of

WINDOW = 4
AUTO_BOUNDS = set(range(3, 9))
LATE = 5  # Seconds by which a busy machine may overrun a timeout.
NOTICE = 2  # Seconds that the job may take to notice a lost majority.
RESUME = 10  # Seconds in which a worker that nothing hinders must save a step.
RULES = []


def rule(function):
    RULES.append(function)
    return function


def name(event):
    return f"{event['event']} by life {event['by']} at {event['at']:.6f}"


def lacks(history, read, owed):
    """`owed` maps lanes to how many of their steps every row must hold."""
    for table, row in rows_of(read):
        for lane, count in owed.items():
            if row[2 * lane] < count:
                step = history.lanes[lane].steps[count - 1]
                yield f"{name(read)}, clock {read.get('clock')}: '{table}' lacks {step}"


def below(history, clock):
    return {number: lane.below_clock(clock) for number, lane in enumerate(history.lanes)}


def acknowledged(history, time):
    return {number: lane.acknowledged_by(time) for number, lane in enumerate(history.lanes)}


def worker_reads(history):
    return [read for read in history.events["read"] if read["begun"]]


def own_steps(history, read):
    """How many of its name's steps a reader is owed. None of a successor's are."""
    lane = history.lanes[history.lane_of[read["by"]]]
    owed = lane.acknowledged_by(read["began"])
    while owed and lane.steps[owed - 1].life > read["by"]:
        owed -= 1
    return owed


def states(history):
    return [state for kind in ("checkpoint", "final", "restored") for state in history.events[kind]]


def last_cursor(steps, lane):
    return next((step.cursor for step in reversed(steps) if step.lane == lane), "")


def items_by_stream(steps):
    items = defaultdict(list)
    for step in steps:
        items[step.push["stream"]] += step.push["items"]
    return items


@rule
def tickets_tell_the_truth(history):
    """P1, P3, P6, P7: saved is applied, and dropped is not. A ticket settles once."""
    applied = {step.id for step in history.applied}
    for kind in ("saved", "dropped"):
        for event in history.events[kind]:
            if (event["step"] in applied) != (kind == "saved"):
                yield f"{history.steps[event['step']]} was reported {kind}, but is not"


@rule
def weightless_steps_apply_as_their_tickets_say(history):
    """P1, P3."""
    cells = dict(history.events["final"][0]["tallies"])
    tickets = {event["step"]: event["state"] for event in history.events["tallied"]}
    allowed = {"saved": [[1]], "dropped": [None], None: [[1], None]}
    for step in cells.keys() | tickets.keys():
        if cells.get(step) not in allowed[tickets.get(step)]:
            yield f"weightless step {step} is {tickets.get(step)}, and left {cells.get(step)}"


@rule
def steps_apply_once_and_whole(history):
    """P1, P3."""
    for state in states(history):
        for step, values in state["fates"]:
            if values != [1]:
                yield f"{name(state)}: the cells of {history.steps.get(step)} hold {values}"
    for lane in history.lanes:
        for first, second in pairwise(lane.steps):
            if second.clock <= first.clock:
                yield f"{second} is saved after {first}"


@rule
def reads_hold_only_saved_steps(history):
    """P1, P3: each lane of each row is the sum of that name's first so many saved steps."""
    for read in history.events["read"]:
        for table, row in rows_of(read):
            for number, lane in enumerate(history.lanes):
                count, tokens = row[2 * number : 2 * number + 2]
                pushed = lane.pushed_by(read["at"] + history.skew)
                if not 0 <= count <= pushed or lane.sums[int(count)] != tokens:
                    yield f"{name(read)}: '{table}' holds {count}, {tokens} for w{number}"


@rule
def reads_keep_the_bound(history):
    """P2, also through the cache and prefetch."""
    for read in worker_reads(history):
        if (bound := read["bound"]) is not None:
            yield from lacks(history, read, below(history, read["clock"] - bound))


@rule
def reads_reach_their_min_clock(history):
    for read in history.events["read"]:
        yield from lacks(history, read, below(history, read["min_clock"]))


@rule
def reads_hold_own_steps(history):
    """P2, also for the steps of the name's earlier processes."""
    for read in worker_reads(history):
        yield from lacks(history, read, {history.lane_of[read["by"]]: own_steps(history, read)})


@rule
def observers_hold_all_acknowledged(history):
    for read in history.events["read"] + history.events["checkpoint"]:
        if not read.get("begun"):
            yield from lacks(history, read, acknowledged(history, read["began"] - history.skew))


def previews(history):
    """Each as a read of just its previewed tables."""
    return [{**read, "rows": read["preview"]} for read in worker_reads(history) if read["preview"]]


@rule
def previews_come_only_when_asked_for(history):
    """Any other read meets the rules above in all its tables."""
    for read in history.events["read"]:
        if read.get("preview") and (not read["asked"] or read["bound"] == 0):
            yield f"{name(read)} is previewed, under bound {read['bound']}"


@rule
def previews_hold_what_is_owed(history):
    """P2, for towers, hot rows and cold rows."""
    for read in previews(history):
        yield from lacks(history, read, {history.lane_of[read["by"]]: own_steps(history, read)})
        yield from lacks(history, read, below(history, read["min_clock"]))
        if read["bound"] is not None:
            yield from lacks(history, read, below(history, read["clock"] - read["bound"]))


def possible_tokens(history, read, number, count):
    """Of a name's first saved steps and any of those pushed since, `count` in all."""
    lane = history.lanes[number]
    for saved in range(min(count, len(lane.steps)), max(count - 2 * WINDOW, 0) - 1, -1):
        sums = (
            {(saved, lane.sums[saved])}
            if lane.pushed_by(read["at"] + history.skew) >= saved
            else set()
        )
        for step in history.pushed_after(number, saved, read["at"] + history.skew):
            if (
                step.life != read["by"]
                or step.ticket != "dropped"
                or step.settled_at > read["began"]
            ):
                sums |= {(n + 1, total + step.push["token"]) for n, total in sums if n < count}
        yield from (total for n, total in sums if n == count)


@rule
def previews_hold_only_pushed_steps_once_each(history):
    """Nor one that its reader knew to be dropped. Large tokens are rounded, unlike counts."""
    exact = all(abs(step.push["token"]) <= marks.SMALL_TOKEN for step in history.steps.values())
    for read in previews(history):
        for table, row in rows_of(read):
            for number in range(marks.LANES):
                count, tokens = row[2 * number : 2 * number + 2]
                possible = possible_tokens(history, read, number, int(count))
                if count % 1 or not any(tokens == it or not exact for it in possible):
                    yield f"{name(read)}: previewed '{table}' has {count}, {tokens} for w{number}"


@rule
def a_version_never_changes(history):
    """In snapshots, followers and checkpoints: all rows of all tables, whoever reads and when."""
    first = {}
    for read in history.events["read"] + history.events["checkpoint"]:
        if read.get("whole") or read["event"] == "checkpoint":
            for table, row in rows_of(read):
                due, other = first.setdefault(read["version"], (row, read))
                if row != due:
                    yield f"{name(read)}: '{table}' holds {row}, but {name(other)} saw {due}"


@rule
def increments_give_the_full_export(history):
    for checkpoint in history.events["checkpoint"]:
        if not checkpoint["increments_agree"]:
            yield f"{name(checkpoint)}: the base and its increments hold other bits"


@rule
def keys_are_admitted_at_their_count(history):
    """On every shard alike. The admitting round is applied whole, so in lockstep all are."""
    for state in states(history):
        rows, by_clock = dict(state["admitted"]), defaultdict(list)
        for step in history.steps_in(state):
            by_clock[step.clock].append(step)
        for clock in by_clock.keys() | rows.keys():
            count = len(steps := by_clock[clock])
            allowed = [None]
            if count >= marks.MIN_COUNT:
                least = count if steps[0].bound == 0 else count - marks.MIN_COUNT + 1
                allowed = [[value] for value in range(least, count + 1)]
            if rows.get(clock) not in allowed:
                yield f"{name(state)}: the {count} steps of clock {clock} left {rows.get(clock)}"


def versions_seen(history):
    """The counts of each row that a shard gave, in order. The cache mends rows, so not its own."""
    seen = {}
    for read in history.events["read"] + states(history):
        if not read.get("begun") or history.lane_of[read["by"]] % 2 == 0:
            seen.update((tuple(row[::2]), read) for _, row in rows_of(read))
    return sorted(seen.items(), key=lambda entry: sum(entry[0]))


@rule
def shards_share_one_history(history):
    """Of any two rows, on any shards, one holds all that the other does."""
    for (older, one), (newer, other) in pairwise(versions_seen(history)):
        if any(old > new for old, new in zip(older, newer, strict=True)):
            yield f"{name(one)} saw {older}, and {name(other)} saw {newer}"


@rule
def lockstep_commits_whole_clocks(history):
    for counts, read in versions_seen(history):
        lanes = list(zip(history.lanes, map(int, counts), strict=True))
        held = [step for lane, n in lanes for step in lane.steps[max(n - 1, 0) : n]]
        ahead = [step.clock for lane, n in lanes for step in lane.steps[n : n + 1]]
        for step in held:
            if step.bound == 0 and step.clock >= min(ahead, default=inf):
                yield f"{name(read)} holds {step}, but not all of clock {min(ahead)}"


@rule
def the_gate_holds(history):
    """P3: every saved step up to c - s - 1 was pushed before anybody began c."""
    for begin in history.events["begin"]:
        if begin["bound"] is not None:
            for number, count in below(history, begin["clock"] - begin["bound"]).items():
                if history.lanes[number].pushed_by(begin["at"] + history.skew) < count:
                    late = history.lanes[number].steps[count - 1]
                    yield f"{name(begin)}, clock {begin['clock']}, came before {late}"


@rule
def the_window_holds(history):
    """Clients look at their tickets after each begin, so these were pending past the gate."""
    pending = defaultdict(set)
    for event in history.all:
        mine = pending[event["by"]]
        if event["event"] == "push":
            mine.add(event["step"])
        elif event["event"] in ("saved", "dropped"):
            mine.discard(event["step"])
        if len(mine) > WINDOW and event["event"] == "push":
            yield f"{name(event)} makes {len(mine)} steps pending"


def in_force(commands, first, clock, time):
    """A command that timed out may or may not have taken effect before the next."""
    allowed = {first}
    for change in commands:
        if "boundary" not in change:
            if change["began"] < time:
                allowed.add(change["to"])
        elif change["boundary"] <= clock:
            allowed = {change["to"]}
    return allowed


def first_begins(history):
    return {begin["clock"]: begin for begin in reversed(history.events["begin"])}


@rule
def modes_change_at_their_boundary(history):
    """P4."""
    commands, firsts = history.commands("mode"), first_begins(history)
    for begin in history.events["begin"]:
        clock = begin["clock"]
        allowed = {firsts[clock]["bound"]}
        if begin is firsts[clock]:
            allowed = in_force(commands, 3, clock, begin["at"] + history.skew)
            allowed |= AUTO_BOUNDS if "auto" in allowed else set()
        if begin["bound"] not in allowed:
            yield f"{name(begin)} has bound {begin['bound']} at clock {clock}, not {allowed}"


@rule
def boundaries_lie_ahead(history):
    """P4, for modes and for learning rates."""
    begins = history.events["begin"]
    times = [begin["at"] for begin in begins]
    highest = [-1, *accumulate((begin["clock"] for begin in begins), max)]
    for change in history.commands("mode") + history.commands("rate"):
        begun = highest[bisect_left(times, change["began"] - history.skew)]
        if change.get("boundary", inf) <= begun:
            yield f"{name(change)} chose {change['boundary']}, but clock {begun} had begun"


def clip_factors(step, of_its_clock):
    """The least and the most. In lockstep it is that of clip_grad_norm_, over all shards."""
    if not step.push["clipped"]:
        return 1, 1
    if step.bound != 0:
        return 0, 1
    copies = len(marks.ROWS) + marks.BLOCKS
    squares = sum(marks.CELLS + copies * it.push["token"] ** 2 for it in of_its_clock)
    factor = min(1, marks.CLIP_NORM / (squares**0.5 + 1e-6))
    return factor * (1 - 1e-5), factor * (1 + 1e-5)


@rule
def rates_change_at_their_boundary(history):
    """A step meets one rate on every shard: its clock's, or a blend with those of its round.

    It is also clipped by one factor.
    """
    commands = history.commands("rate")
    due = {
        step.id: in_force(commands, 1, step.clock, step.pushed_at + history.skew)
        for step in history.applied
    }
    rates, by_clock = dict(history.events["final"][0]["rated"]), defaultdict(list)
    for step in history.applied:
        by_clock[step.clock].append(step)
    for step in history.applied:
        fellows = [step] if step.bound == 0 else history.in_flight_with(step)
        allowed = set().union(*(due[fellow.id] for fellow in fellows))
        met = rates.get(step.id, [])
        least, most = clip_factors(step, by_clock[step.clock])
        if len(met) != 1 or not min(allowed) * least <= met[0] <= max(allowed) * most:
            yield f"{step} met the rates {met}, not {allowed} times {least} to {most}"


@rule
def optimizers_keep_their_state(history):
    """Through failovers, rebuilds and restores, to the bit. So do moving averages."""
    for table in ("adapted", "curved", "averaged"):
        for state in states(history):
            if len(state[table]) != 1:
                yield f"{name(state)}: '{table}' differs for equal gradients: {state[table]}"
        for restored in history.events["restored"]:
            if restored[table] != history.events["checkpoint"][-1][table]:
                yield f"the restored job has another '{table}' than its checkpoint"
    final = history.events["final"][0]
    if final["averaged"] == final["adapted"] or not all(final["curved"][0]):
        yield "the average is just the weights, or Shampoo has left some as they began"


def steps_that_may_be_clocks(history, held, by_clock):
    """Those in async that end over two windows of their worker's, with no new clock proved."""
    firsts = sorted(
        (min(step.pushed_at for step in steps), min(map(history.known_saved, steps)))
        for steps in by_clock.values()
    )
    soonest = [*accumulate((saved for _, saved in reversed(firsts)), min, initial=inf)][::-1]
    lives = defaultdict(list)
    for step in held:
        if step.bound is None:
            lives[step.lane, step.life].append(step)
    for steps in lives.values():
        for first, last in zip(steps, steps[2 * WINDOW :], strict=False):
            after = bisect_left(firsts, (history.known_saved(first) + history.skew,))
            if soonest[after] + history.skew >= last.pushed_at:
                yield last


@rule
def rows_expire_on_time(history):
    """On every shard at once. A row's age is how many clocks got their first step after its round.

    That may be a lower clock than its own, if its worker has skipped it and overtaken the others.
    In async, so do the steps behind a front that stands still.
    """
    for state in states(history):
        held, kept = history.steps_in(state), dict(state["fleeting"])
        by_clock = defaultdict(list)
        for step in held:
            by_clock[step.clock].append(step)
        pushed = sorted(min(step.pushed_at for step in steps) for steps in by_clock.values())
        saved = sorted((min(map(history.known_saved, by_clock[it])), it) for it in by_clock)
        weightless = {tally["clock"] for tally in history.tallies_in(state)} - by_clock.keys()
        behind = sorted(map(history.known_saved, steps_that_may_be_clocks(history, held, by_clock)))
        own = defaultdict(set)  # A name's steps are saved in order.
        for step in held:
            own[step.lane].add(step.clock)
            least = len(pushed) - bisect_left(pushed, history.known_saved(step) + history.skew)
            unsaved = saved[bisect_left(saved, (step.pushed_at - history.skew,)) :]
            later = (clock for _, clock in unsaved if clock not in own[step.lane])
            most = len(list(islice(later, marks.EXPIRE_AFTER + 1)))
            most += sum(clock > step.clock for clock in weightless)
            most += len(behind) - bisect_left(behind, step.pushed_at - history.skew)
            allowed = [[1]] if least <= marks.EXPIRE_AFTER else []
            allowed += [None] if most > marks.EXPIRE_AFTER else []
            if kept.get(step.id) not in allowed:
                yield f"{name(state)}, at clock {max(by_clock)}: {step} left {kept.get(step.id)}"


@rule
def rows_age_behind_a_still_front(history):
    """In async each of a laggard's steps is a clock, except two windows of them after each join."""
    for event in history.events["lagged"]:
        kept, spared = dict(event["kept"]), 2 * WINDOW * event["rejoins"]
        for age in range(event["steps"]):
            allowed = [[1]] if age - spared <= marks.EXPIRE_AFTER else []
            allowed += [None] if age > marks.EXPIRE_AFTER else []
            if (left := kept.get(event["steps"] - age)) not in allowed:
                yield f"{name(event)}: the row from {age} steps ago is {left}"


@rule
def status_tells_the_truth(history):
    """Its minimum has been committed, and at the end it counts each saved example once."""
    for status in history.events["status"]:
        for number, count in below(history, status["min_clock"]).items():
            if history.lanes[number].pushed_by(status["at"] + history.skew) < count:
                yield f"{name(status)} has a minimum of {status['min_clock']} too early"
    examples = sum(len(step.push["items"]) for step in history.applied)
    if (counted := history.events["final"][0]["examples"]) != examples:
        yield f"status counts {counted} examples, but {examples} were saved"


@rule
def the_first_step_waits_for_min_workers(history):
    first = history.events["begin"][0]
    started = {e["lane"] for e in history.events["start"] if e["at"] < first["at"] + history.skew}
    if len(started) < history.events["final"][0]["min_workers"]:
        yield f"{name(first)} came when only {len(started)} clients had started"


@rule
def the_job_resumes_by_itself(history):
    """P5. A minority stops nobody, and a client goes on once a majority is back in its reach."""
    successes = defaultdict(list)
    for step in history.applied:
        successes[step.lane] += [step.settled_at] if step.ticket == "saved" else []
    for read in history.events["read"]:
        if read["by"] and not read["begun"]:
            # A follower always answers, so what counts is when its answer was fresh.
            when = "began" if history.style_of[read["by"]] == "follow" else "at"
            successes[history.lane_of[read["by"]]].append(read[when])
    for number in set(history.lane_of.values()):
        hindered = history.events["stall"] + [
            event
            for event in history.events["held"] + history.events["cut_off"]
            if history.lane_of[event["life"]] == number
        ]
        spans = [(event["began"], event.get("until", event["at"])) for event in hindered]
        spans += [(time, time) for time in successes[number]]
        for watch in history.events["watched"]:
            free = watch["began"]
            for began, ended in sorted([*spans, (watch["at"],) * 2]):
                if min(began, watch["at"]) - free > RESUME:
                    yield f"client {number} got nowhere for {began - free:.1f} s from {free:.3f}"
                free = max(free, ended)


@rule
def reads_report_their_mode(history):
    """P4."""
    for read in worker_reads(history):
        if any(read[key] != read["begun"][key] for key in ("clock", "bound")):
            yield f"{name(read)} reports another clock or bound than its step"


@rule
def stalls_acknowledge_nothing(history):
    """P5, P7."""
    for stall in history.events["stall"]:
        for step in history.applied:
            if stall["began"] < step.pushed_at and step.settled_at < stall["at"]:
                yield f"{step} was pushed and acknowledged during the {name(stall)}"


@rule
def waits_end_and_name_the_shard(history):
    """P5."""
    for wait in history.events["timeout"]:
        held = sum(
            max(0, min(hold["until"], wait["at"]) - max(hold["began"], wait["began"]))
            for hold in history.events["held"]
            if hold["life"] == wait["by"]
        )
        took = wait["at"] - wait["began"]
        if not marks.TIMEOUT - history.skew <= took <= marks.TIMEOUT + LATE + held:
            yield f"{name(wait)} came after {took:.3f} s"
        for stall in history.events["stall"]:
            within = stall["began"] + NOTICE < wait["began"] and wait["at"] < stall["at"]
            names = [f"shard {shard}" for shard in stall["shards"]]
            if within and names and not any(shard in wait["text"] for shard in names):
                yield f"{name(wait)} does not name {' or '.join(names)}: {wait['text']}"


@rule
def rolling_restarts_drop_nothing(history):
    """But for a step that was open at a pause, which the others may leave behind at any time."""
    for restart in history.events["gentle"]:
        for step in (step for step in history.steps.values() if not step.was_paused):
            if step.ticket == "dropped" and restart["began"] < step.pushed_at < restart["at"]:
                yield f"{step} was dropped"


@rule
def cursors_are_the_last_saved(history):
    for event in history.events["joined"] + history.events["left"]:
        number = history.lane_of[event["by"]]
        lane = history.lanes[number]
        due = last_cursor(lane.steps[: lane.pushed_by(event["at"])], number)
        if event["cursor"] != due:
            yield f"{name(event)} has cursor '{event['cursor']}', not '{due}'"


@rule
def items_are_trained_once(history):
    """In passes, and in batches that go on from the cursor after a restart."""
    done = {event["stream"] for event in history.events["pass_done"]}
    for stream, items in items_by_stream(history.applied).items():
        due = range(marks.PASS_ITEMS if stream in done else len(items))
        wrong = [item for item, count in Counter(items).items() if count > 1]
        if stream in done or stream.startswith("batches"):
            wrong += set(due) ^ set(items)
        if wrong:
            yield f"{stream}: items {sorted(wrong)[:10]} were not trained exactly once"
    last_push = {step.push["stream"]: step for step in history.applied if step.push["items"]}
    for event in history.events["pass_done"]:
        if (step := last_push.get(event["stream"])) is None or step.pushed_at > event[
            "at"
        ] + history.skew:
            yield f"{name(event)} came before {step}"


@rule
def checkpoints_are_one_version(history):
    """All tables agree on the steps held, and no read of that version or later holds fewer."""
    for state in states(history):
        held = history.steps_in(state)
        counts = Counter(step.lane for step in held)
        if {step.id for step in held} != {
            step.id for n, lane in enumerate(history.lanes) for step in lane.steps[: counts[n]]
        }:
            yield f"{name(state)} holds steps that are not the first of those saved"
            continue
        due = [x for n, lane in enumerate(history.lanes) for x in (counts[n], lane.sums[counts[n]])]
        for table, row in rows_of(state):
            if list(row) != due:
                yield f"{name(state)}: '{table}' holds {row}, but its steps sum to {due}"
        later = (r for r in history.events["read"] if r["version"] >= state.get("version", inf))
        for read in islice(later, 300):
            yield from lacks(history, read, counts)


@rule
def restores_go_on(history):
    """With the checkpoint's weights, cursors, clock and pass."""
    for restored in history.events["restored"]:
        held = history.steps_in(restored)
        if held != history.steps_in(history.events["checkpoint"][-1]):
            yield "the restored job holds other steps than its checkpoint"
        for event in history.events["resumed"]:
            if event["cursor"] != (due := last_cursor(held, event["lane"])):
                yield f"w{event['lane']} resumes at '{event['cursor']}', not '{due}'"
        for event in history.events["finished"]:
            clocks = [tally["clock"] for tally in history.tallies_in(restored)]
            clocks += [step.clock for step in held]
            if event["clocks"][:1] not in ([], [due := max(clocks) + 1]):
                yield f"the restored job begins at clock {event['clocks'][0]}, not {due}"
            items = items_by_stream(held)[event["stream"]] + event["items"]
            if sorted(items) != list(range(marks.PASS_ITEMS)):
                yield f"{event['stream']} did not train each item once across the restore"


def runs_ahead(read, table):
    newest = max(sum(row[::2]) for _, row in rows_of(read))
    return any(sum(row[::2]) > newest for row in read["preview"].get(table, []))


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
    counts = ", ".join(f"{count} {kind}" for kind, count in counts.items() if count)
    print(f"{title}: {counts}: {sum(map(len, breaches.values()))} violations")
    for check, found in breaches.items():
        for sentence in found[:3]:
            print(f"  {check} ({len(found)}): {sentence}")
    return not any(breaches.values())


if __name__ == "__main__":
    sys.exit(not report(History(load(Path(sys.argv[1]))), sys.argv[1]))
