"""Each batch that a loop draws from the script's own source is saved once, or something raises."""

import collections
import contextlib
import itertools
import sys
import weakref

import numpy as np
import pandas as pd
import pytest
import torch
from skips import skip_all

import paceline
from paceline._spare import Spares, differs


@pytest.fixture
def cluster(up):
    return up(shards=1, replicas=1, patient=True)


@pytest.fixture
def worker(cluster):
    with cluster.connect("w") as worker:
        worker.sparse("seen", 1)
        yield worker


def ahead(key):
    return {"seen": [key]}


def train(step, key, **options):
    step.read(ahead(key))
    return step.push({"seen": ([key], [1])}, **options)


def counts(cluster, keys):
    return cluster.observe("seen", np.arange(keys)).ravel().tolist()


class Reader:
    def __init__(self, end):
        self.place, self.end = 0, end

    def __iter__(self):
        return self

    def __next__(self):
        if self.place == self.end:
            raise StopIteration
        self.place += 1
        return self.place - 1

    def seek(self, place):
        self.place = place

    def state_dict(self):
        return b"%d" % self.place


@pytest.mark.parametrize("prefetch", [None, ahead])
@pytest.mark.parametrize("make", [Reader, lambda end: map(int, range(end))])
def test_the_next_loop_over_an_iterator_gets_what_the_last_left(cluster, worker, make, prefetch):
    stream = make(20)
    for way_out in ["pushed", "unpushed", "dropped", "stopped", None]:
        for turn, (step, key) in enumerate(worker.steps(stream, prefetch=prefetch)):
            now = way_out if turn == 2 else None
            if now == "dropped":
                cluster.run("evict", "w")
            if now != "unpushed":
                train(step, key)
            if now == "stopped":
                worker.stop_job("early")
            elif now:
                break
        worker.clear_stop()
    assert counts(cluster, 20) == [1] * 20


def test_a_reader_that_is_put_at_the_cursor_gets_no_batch_twice(cluster, worker):
    reader = Reader(6)
    for end in (3, None):
        reader.place = int(worker.cursor or 0)
        for step, key in worker.steps(itertools.chain(reader)):
            if key == end:
                break
            train(step, key, cursor=reader.state_dict()).wait()
    assert counts(cluster, 6) == [1] * 6


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize("kind", ["reader", "r", "rb"])
def test_a_source_that_may_have_been_put_at_the_cursor_is_refused(worker, tmp_path, kind, moves):
    (path := tmp_path / "keys").write_text("0\n1\n2\n")
    with contextlib.nullcontext(Reader(3)) if kind == "reader" else path.open(kind) as source:
        next(worker.steps(source))
        assert worker.cursor is None
        if moves:
            source.seek(0)
        with pytest.raises(paceline.StepDropped, match="chain"):
            worker.steps(source)


@pytest.mark.parametrize("moves", [False, True])
def test_a_chain_says_whether_its_source_was_put_at_the_cursor(worker, moves):
    batches = itertools.chain(reader := Reader(3))
    next(worker.steps(batches))
    assert worker.cursor is None
    assert skip_all(worker.steps([7])) == [7]
    if moves:
        reader.seek(0)
        batches = itertools.chain(reader)
    assert skip_all(worker.steps(batches)) == [0, 1, 2]


def test_a_source_with_no_unsaved_batch_may_be_put_at_the_cursor(worker):
    step, key = next(worker.steps(reader := Reader(3)))
    train(step, key, cursor=reader.state_dict())
    reader.seek(int(worker.cursor))
    assert skip_all(worker.steps(reader)) == [1, 2]


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_source_that_the_script_has_let_go_is_freed(worker, is_wrapped):
    """No weak reference to a wrapper can be had, so that is held until its batches are saved."""
    reader = Reader(6)
    alive = weakref.ref(reader)
    step, _ = next(worker.steps(itertools.cycle(reader) if is_wrapped else reader))
    if is_wrapped:
        step.push().wait()
    del reader
    worker.steps([])
    assert alive() is None


class Stream:
    """Each new iterator goes on where the last one was."""

    def __init__(self):
        self.reader = Reader(6)

    def __iter__(self):
        yield from self.reader


@pytest.mark.parametrize(
    ("view", "advice"),
    [(lambda it: it, r"iter\(batches\)"), (lambda it: itertools.islice(it, 4), "break")],
)
def test_a_batch_that_was_drawn_before_a_stop_is_named(worker, view, advice):
    stream = Stream()
    for step, key in worker.steps(view(stream)):
        train(step, key)
        worker.stop_job("first")
    worker.clear_stop()
    with pytest.raises(paceline.StepDropped, match=advice):
        worker.steps(view(stream))


def test_a_batch_drawn_early_from_what_may_not_begin_again_is_named(worker):
    stream = Stream()
    for step, key in worker.steps(stream, prefetch=ahead):
        train(step, key)
        if key:
            break
    with pytest.raises(paceline.StepDropped, match=r"iter\(batches\)"):
        worker.steps(stream, prefetch=ahead)


def test_an_interrupt_at_any_call_in_the_loop_loses_and_repeats_nothing(cluster, worker):
    def interrupt(frame, *_):
        if frame.f_code.co_filename.endswith(("_account.py", "_batch_loop.py", "_rewind.py")):
            is_generator = frame.f_code.co_name == "<genexpr>"  # It is called as it is freed, too.
            if not is_generator and next(calls) == key:
                raise KeyboardInterrupt

    loop, interrupts = worker.steps(iter(range(100))), 0
    for key in range(100):
        calls = itertools.count()
        try:
            sys.settrace(interrupt)
            begun = next(loop)
        except KeyboardInterrupt:
            begun, interrupts = next(loop), interrupts + 1
        finally:
            sys.settrace(None)
        assert begun[1] == key
        train(*begun).wait()
    assert 10 < interrupts < 100
    assert next(loop, None) is None
    assert counts(cluster, 100) == [1] * 100


def test_a_generator_that_ctrl_c_has_ended_is_not_taken_for_finished(worker):
    def batches():
        yield 0
        raise KeyboardInterrupt

    loop = worker.steps(batches())
    with pytest.raises(KeyboardInterrupt):
        skip_all(loop)
    with pytest.raises(paceline.StepDropped, match="generator"):
        skip_all(loop)


@pytest.mark.parametrize("micro_batches", [None, 2])
def test_a_repeated_step_has_its_first_cursor(up, micro_batches):
    cluster, reader = up(shards=1, replicas=1, patient=True, mode="lockstep"), Reader(8)
    with cluster.connect("w") as worker:
        worker.sparse("seen", 1)
        for turn, (step, batch) in enumerate(worker.steps(reader, micro_batches=micro_batches)):
            last = max(batch) if micro_batches else batch
            if turn == 1:
                cluster.run("evict", "w")
            ticket = train(step, last, cursor=reader.state_dict())
            if turn == 1:  # The loop hears of the drop only after it has drawn the next batch.
                fates = iter(["pending"])
                ticket._fate = lambda fates=fates: next(fates, "dropped")
            with contextlib.suppress(paceline.StepDropped):
                ticket.wait()
                assert int(worker.cursor) == last + 1


def test_a_repeat_under_prefetch_is_not_refused_for_a_cursor_that_it_does_not_save(up):
    cluster, seen = up(shards=1, replicas=1, patient=True, mode="lockstep"), []
    with cluster.connect("w") as worker:
        worker.sparse("seen", 1)
        items = iter(range(int(worker.cursor or 0), 4))
        for turn, (step, item) in enumerate(worker.steps(items, prefetch=ahead)):
            step.read(ahead(item))
            if turn == 1:
                cluster.run("evict", "w")
            ticket = step.push({"seen": ([item], [1])}, cursor=b"%d" % (item + 1))
            if turn == 1:  # The loop hears of the drop only after it has drawn the next batch.
                fates = iter(["pending"])
                ticket._fate = lambda fates=fates: next(fates, "dropped")
            with contextlib.suppress(paceline.StepDropped):
                ticket.wait()
            seen.append((item, int(worker.cursor)))
    assert seen == [(0, 1), (1, 1), (1, 2), (2, 3), (3, 4)]
    assert cluster.observe("seen", range(4)).ravel().tolist() == [1] * 4


@pytest.mark.parametrize("is_sequence", [False, True])
def test_a_shorter_repeat_saves_no_cursor_past_its_batches(worker, is_sequence):
    reader = Reader(4)
    loop = worker.steps(range(4) if is_sequence else reader)
    next(loop), loop.extend(), loop.extend()
    saved = []
    for step, key in loop:
        train(step, key, cursor=b"%d" % (key + 1) if is_sequence else reader.state_dict())
        saved.append(worker.cursor)
    assert saved == [*([b"1", b"2"] if is_sequence else [None, None]), b"3", b"4"]


def test_a_repeat_has_its_first_cursor_though_the_script_gives_none(cluster, worker):
    loop = worker.steps(reader := Reader(8))
    step, _ = next(loop)
    cluster.run("evict", "w")
    train(step, loop.extend(), cursor=reader.state_dict())
    assert worker.cursor is None
    step, _ = next(loop)
    train(step, loop.extend())
    assert worker.cursor == b"2"


def test_a_cursor_is_refused_while_prefetch_keeps_its_loader_ahead(worker):
    reader = Reader(4)
    with pytest.raises(paceline.InvalidArgument, match="state_dict"):  # noqa: PT012
        for step, key in worker.steps(reader, prefetch=ahead):
            train(step, key, cursor=reader.state_dict() if key else None)
    assert worker.cursor is None


@pytest.mark.parametrize("is_carried", [False, True])
@pytest.mark.parametrize("every", [1, 3])
def test_a_loop_with_cursors_draws_early_only_if_its_batches_carry_them(worker, is_carried, every):
    reader, fetched = Reader(6), []
    batches = ((key, reader.state_dict() if is_carried else None) for key in reader)

    def note(batch):
        fetched.append(batch[0])
        return ahead(batch[0])

    for step, (key, carried) in worker.steps(batches, prefetch=note):
        step.read(ahead(key))
        cursor = None if key % every else carried or reader.state_dict()
        train(step, key, cursor=cursor).wait()
        assert int(worker.cursor) == key - key % every + 1
    assert fetched == ([2, 3, 4, 5] if is_carried else [])


class Record:
    def __init__(self, keys):
        self.keys = keys

    def __getitem__(self, at):
        return self.keys[at]


@pytest.mark.parametrize("wrap", [Record, memoryview, lambda keys: np.broadcast_to(keys, 1)])
def test_an_early_copy_outlasts_a_refilled_buffer(wrap):
    spares, buffer, copies = Spares(of_buffers=True), np.zeros(1), []
    for buffer[0] in range(3):
        copies.append(spares.of(wrap(buffer)))
    assert [it[0] for it in copies] == [0, 1, 2]


@pytest.mark.parametrize(
    "make",
    [
        lambda lists: {"ids": np.array(lists, dtype=object)},
        lambda lists: {"ids": collections.deque(lists)},
        lambda lists: {"ids": pd.Series(lists)},
        lambda lists: pd.DataFrame({"label": [0, 1], "ids": lists}, index=[7, 7]),
    ],
)
def test_a_spare_has_its_own_lists_in_a_column(make):
    batch = make([np.zeros(1), np.zeros(2)])
    spare = Spares().of(batch)
    assert not differs(batch, spare)
    for ids in batch["ids"]:
        ids += 1
    assert differs(batch, spare)
    assert [ids.tolist() for ids in spare["ids"]] == [[0], [0, 0]]


def test_a_change_in_place_is_told_from_none():
    floats = torch.tensor([[0, np.nan]], dtype=torch.bfloat16).T
    others = [torch.tensor(1), torch.zeros(0), torch.eye(2).to_sparse(), np.float32(1), {1}]
    batch = {"floats": Record(floats), "others": others, "text": np.array(["a"])}
    batch["itself"] = batch
    spare = Spares().of(batch)
    assert not differs(batch, spare)
    floats += 1
    assert differs(batch, spare)


def test_a_batch_that_cannot_come_again_is_named(cluster, worker):
    loop = worker.steps([{"keys": iter([0])}])
    step, batch = next(loop)
    cluster.run("evict", "w")
    train(step, *batch["keys"])
    with pytest.raises(paceline.StepDropped, match="iterator"):
        next(loop)


def through(stream):
    yield from stream


def from_queue(queue):
    while queue:
        yield queue.popleft()


def leave_early(worker, batches, way):
    for step, key in worker.steps(batches, prefetch=ahead if way == "break" else None):
        train(step, key)
        if key == 2 and way == "break":
            break
        if key == 2:
            worker.stop_job("early")
    worker.clear_stop()


@pytest.mark.parametrize("way", ["break", "stop"])
@pytest.mark.parametrize(
    ("make", "wrap"),
    [
        (lambda: iter(range(6)), lambda it: (key for key in it)),
        (lambda: iter(range(6)), lambda it: map(int, through(it))),
        (lambda: Reader(6), lambda it: iter(lambda: next(it), None)),
        (Stream, through),
        (lambda: collections.deque(range(6)), from_queue),
    ],
)
def test_a_new_generator_over_a_stream_is_told_of_a_batch_drawn_early(worker, make, wrap, way):
    stream = make()
    leave_early(worker, wrap(stream), way)
    assert skip_all(worker.steps(through([7]))) == [7]
    with pytest.raises(paceline.StepDropped, match="Make the generator once"):
        worker.steps(wrap(stream))
    assert skip_all(worker.steps(wrap(stream))) == [4, 5]


@pytest.mark.parametrize("way", ["break", "stop"])
@pytest.mark.parametrize("kind", ["list", "loader"])
def test_a_new_generator_that_begins_again_is_not_refused(worker, tmp_path, kind, way):
    def batches():
        for key in data:
            log.write(".")
            yield key

    loader = torch.utils.data.DataLoader(range(6), None, num_workers=1, persistent_workers=True)
    data = list(range(6)) if kind == "list" else loader
    with open(tmp_path / "log", "w") as log:
        leave_early(worker, batches(), way)
        assert skip_all(worker.steps(batches())) == list(range(6))


def test_a_stream_that_only_a_left_loop_has_had_is_freed(worker):
    alive = weakref.ref(kept := Record(None))
    leave_early(worker, (key for key, _ in [(it, kept) for it in range(6)]), "break")
    kept = None
    for _ in range(2):
        worker.steps([])
    assert alive() is None


def test_what_makes_no_array_or_loop_is_a_bad_argument(worker):
    step, ragged = worker.begin(), [[1], [2, 3]]
    calls = {
        "keys of table 'seen'": lambda: step.read({"seen": ragged}),
        "values of table 'seen'": lambda: step.push({"seen": ([1, 2], ragged)}),
        "clip_norm must": lambda: step.push(clip_norm=np.ones(2)),
        "bits must": lambda: worker.set_bits("seen", np.ones(2)),
        "takes batches": lambda: worker.steps(5),
    }
    for cause, call in calls.items():
        with pytest.raises(paceline.InvalidArgument, match=cause):
            call()


def test_a_queue_that_a_generator_does_not_use_is_none_of_its_streams(worker):
    class Trainer(Record):
        def batches(self):
            yield from self.keys

    trainer = Trainer(range(6))
    trainer.losses = collections.deque()
    leave_early(worker, trainer.batches(), "break")
    assert skip_all(worker.steps(trainer.batches())) == list(range(6))
