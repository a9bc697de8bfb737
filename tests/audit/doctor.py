"""Shows that the judge can fail: each forgery of a clean record must trip its rule."""

import copy

import judge
import marks
from history import History

FORGERIES = []


def trips(rule):
    def register(forge):
        FORGERIES.append((forge, rule))
        return forge

    return register


def roll_back(history, read, lane, count):
    """One row of one table, as a single stale shard would give it."""
    row = read["rows"]["descended"][-1]
    row[2 * lane : 2 * lane + 2] = count, history.lanes[lane].sums[count]


def last_read(history, wanted=lambda read: True):
    return next(read for read in reversed(judge.worker_reads(history)) if wanted(read))


def shift(event, **fields):
    event.update({key: event[key] + change for key, change in fields.items()})


@trips(judge.tickets_tell_the_truth)
def lose_an_acknowledged_step(history):
    step = history.events["saved"][0]["step"]
    final = history.events["final"][0]
    final["fates"] = [fate for fate in final["fates"] if fate[0] != step]


@trips(judge.tickets_tell_the_truth)
def apply_a_dropped_step(history):
    history.events["saved"][-1]["event"] = "dropped"


@trips(judge.weightless_steps_apply_as_their_tickets_say)
def lose_a_weightless_step(history):
    history.events["saved"][-1].update(event="tallied", state="saved")


@trips(judge.steps_apply_once_and_whole)
def double_a_step(history):
    history.events["final"][0]["fates"][5][1] = [2]


@trips(judge.steps_apply_once_and_whole)
def apply_a_step_on_some_shards(history):
    history.events["final"][0]["fates"][5][1] = [0, 1]


@trips(judge.reads_hold_only_saved_steps)
def swap_one_step_for_another(history):
    last_read(history)["rows"]["dense"][0][3] += 1


@trips(judge.reads_keep_the_bound)
def read_one_step_too_stale(history):
    read = last_read(history, lambda read: read["bound"] is not None)
    roll_back(history, read, 2, history.lanes[2].below_clock(read["clock"] - read["bound"]) - 1)


@trips(judge.reads_reach_their_min_clock)
def overstate_min_clock(history):
    shift(judge.worker_reads(history)[0], min_clock=1000)


@trips(judge.reads_hold_own_steps)
def forget_the_readers_own_step(history):
    read = last_read(history)
    lane = history.lane_of[read["by"]]
    roll_back(history, read, lane, history.lanes[lane].acknowledged_by(read["began"]) - 1)


@trips(judge.observers_hold_all_acknowledged)
def observe_the_past(history):
    read = next(read for read in reversed(history.events["read"]) if not read["begun"])
    roll_back(history, read, 0, history.lanes[0].acknowledged_by(read["began"]) - 1)


def plain_read_as_preview(history):
    read = last_read(history, lambda read: read["bound"] and not read["preview"])
    read["asked"], read["preview"] = True, {"descended": read["rows"]["descended"]}
    return read


@trips(judge.previews_come_only_when_asked_for)
def preview_unasked(history):
    plain_read_as_preview(history)["asked"] = False


@trips(judge.previews_come_only_when_asked_for)
def preview_in_lockstep(history):
    plain_read_as_preview(history)["bound"] = 0


@trips(judge.previews_hold_what_is_owed)
def preview_one_step_too_stale(history):
    read = plain_read_as_preview(history)
    roll_back(history, read, 2, history.lanes[2].below_clock(read["clock"] - read["bound"]) - 1)


@trips(judge.previews_hold_only_pushed_steps_once_each)
def preview_a_step_twice(history):
    read = plain_read_as_preview(history)
    pushed = history.pushed_after(2, 0, read["at"] + history.skew)
    read["preview"]["descended"][-1][4] = len(pushed) + 1


@trips(judge.rates_change_at_their_boundary)
def leave_a_lockstep_clock_unclipped(history):
    step = next(step for step in history.applied if step.bound == 0)
    step.push.update(clipped=True, token=100 * marks.CLIP_NORM)


@trips(judge.a_version_never_changes)
def let_one_shard_of_a_snapshot_move(history):
    read = next(read for read in history.events["read"] if read.get("whole"))
    roll_back(history, read, 0, int(read["rows"]["dense"][0][0]) + 1)


@trips(judge.increments_give_the_full_export)
def spoil_an_increment(history):
    history.events["checkpoint"][-1]["increments_agree"] = False


@trips(judge.keys_are_admitted_at_their_count)
def forget_a_count(history):
    history.events["final"][0]["admitted"].pop()


@trips(judge.shards_share_one_history)
def fork_a_shard(history):
    roll_back(history, last_read(history, lambda read: history.lane_of[read["by"]] == 2), 4, 0)


@trips(judge.lockstep_commits_whole_clocks)
def split_a_lockstep_clock(history):
    for begin in history.events["begin"]:
        begin["bound"] = 0
    roll_back(history, history.events["final"][0], 4, 1)


@trips(judge.the_gate_holds)
def begin_too_early(history):
    shift(history.events["begin"][0], clock=1000)


@trips(judge.the_window_holds)
def overrun_the_window(history):
    for event in history.events["saved"][:60]:
        event["event"] = "unheard"


@trips(judge.modes_change_at_their_boundary)
def keep_another_bound(history):
    history.events["begin"][-1]["bound"] = 2


@trips(judge.boundaries_lie_ahead)
def announce_a_past_boundary(history):
    history.commands("mode")[-1]["boundary"] = 0


@trips(judge.rates_change_at_their_boundary)
def change_the_rate_on_some_shards(history):
    history.events["final"][0]["rated"][5][1] = [1, 2]


@trips(judge.rates_change_at_their_boundary)
def ignore_the_rate(history):
    for begin in history.events["begin"]:
        begin["bound"] = 0
    for fate in history.events["final"][0]["rated"]:
        fate[1] = [1]


@trips(judge.optimizers_keep_their_state)
def reset_one_shards_optimizer(history):
    history.events["final"][0]["adapted"].append([0] * marks.LANES)


@trips(judge.rows_expire_on_time)
def expire_too_early(history):
    history.events["final"][0]["fleeting"] = []


@trips(judge.rows_expire_on_time)
def expire_too_late(history):
    history.events["final"][0]["fleeting"] = history.events["final"][0]["fates"]


@trips(judge.rows_age_behind_a_still_front)
def keep_a_laggards_first_row(history):
    history.events["lagged"][0]["kept"].append([1, [1]])


@trips(judge.status_tells_the_truth)
def overstate_the_minimum(history):
    shift(history.events["status"][0], min_clock=1000)


@trips(judge.status_tells_the_truth)
def count_an_example_twice(history):
    shift(history.events["final"][0], examples=1)


@trips(judge.the_first_step_waits_for_min_workers)
def begin_without_the_last_worker(history):
    for start in history.events["start"][marks.LANES - 1 :]:
        shift(start, at=1000)


@trips(judge.the_job_resumes_by_itself)
def stay_stopped(history):
    end = history.all[-1]["at"]
    history.all.append({"event": "watched", "by": 0, "began": end, "at": end + judge.RESUME + 1})


@trips(judge.reads_report_their_mode)
def report_another_bound(history):
    last_read(history)["bound"] = 2


@trips(judge.stalls_acknowledge_nothing)
def acknowledge_without_a_majority(history):
    shift(history.events["stall"][0], at=1000)


@trips(judge.waits_end_and_name_the_shard)
def overrun_a_timeout(history):
    shift(history.events["timeout"][0], began=-1000)


@trips(judge.waits_end_and_name_the_shard)
def name_another_shard(history):
    next(stall for stall in history.events["stall"] if stall["shards"])["shards"] = [9]


@trips(judge.rolling_restarts_drop_nothing)
def drop_in_a_rolling_restart(history):
    history.all.append({"event": "gentle", "by": 0, "began": 0, "at": history.all[-1]["at"]})
    apply_a_dropped_step(history)


@trips(judge.cursors_are_the_last_saved)
def rewind_a_cursor(history):
    history.events["left"][0]["cursor"] = history.applied[0].push["cursor"]


@trips(judge.items_are_trained_once)
def train_an_item_twice(history):
    next(step for step in history.applied if step.push["stream"] == "pass0").push["items"] += [0, 0]


@trips(judge.items_are_trained_once)
def skip_a_batch(history):
    history.lanes[2].steps[0].push["items"] = []


@trips(judge.checkpoints_are_one_version)
def tear_a_checkpoint(history):
    roll_back(history, history.events["checkpoint"][0], 1, 0)


@trips(judge.restores_go_on)
def repeat_an_item_after_a_restore(history):
    history.events["finished"][0]["items"].append(marks.PASS_ITEMS - 1)


def report(events):
    """Needs a run in which one shard lost its majority. Says whether every forgery was caught."""
    missed = []
    for forge, rule in FORGERIES:
        history = History(copy.deepcopy(events))
        forge(history)
        if not any(rule(History(history.all))):
            missed.append(forge.__name__)
    untried = set(judge.RULES) - {rule for _, rule in FORGERIES}
    missed += [f"anything for {rule.__name__}" for rule in untried]
    print(f"  {len(FORGERIES)} forgeries; the judge missed {', '.join(missed) or 'none'}")
    return not missed
