"""While steps get previews, the next batch is loaded and its rows are fetched, with no option."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
from loop_support import (
    a_pass,
    after_steps,
    assert_job_has,
    command,
    loss_of,
    train,
    trained_alone,
    wrap,
)
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt

IDS = torch.randint(8, (140, 2), generator=torch.Generator().manual_seed(0))
BATCHES = IDS.split(5)
USERS = [each[:, 0].tolist() for each in BATCHES]


@pytest.fixture
def fetched_early(worker, monkeypatch):
    """The users' ids of each prefetch, in a job that has previews and is young for two clocks."""

    def previewed(read, *arguments):
        describe(read, *arguments)
        read.previewed = True

    def spy(queries):
        asked.extend(ids.tolist() for name, ids in queries.by_table().items() if "user" in name)

    asked, describe = [], paceline.Read.__init__
    command(worker.job, "mode", 3)
    monkeypatch.setattr(paceline.Read, "__init__", previewed)
    monkeypatch.setattr("paceline.torch.loop.source.FRESH_CLOCKS", 2)
    monkeypatch.setattr(worker, "prefetch", spy)
    return asked


def a_long_pass():
    return a_pass(items=len(IDS))


def a_file_pass(folder):
    columns = {"price": [float("nan")] * len(IDS), "ad": IDS[:, 1].numpy()}
    pq.write_table(pa.table(columns | {"user": IDS[:, :1].tolist()}), folder / "clicks.parquet")
    return paceline.FilePass("files", folder / "clicks.parquet", 5)


def ids_in(table):
    return torch.tensor([[*row["user"], row["ad"]] for row in table.to_pylist()])


def assert_most_came_early(fetched_early):
    """A worker holds a batch ahead once it has seen a step saved that asks for one, until near the
    pass's end. So its first look may find a batch by luck, and its second none."""
    first = USERS.index(fetched_early[1])
    assert fetched_early[1:16] == USERS[first : first + 15]


SOURCES = {
    "workers": lambda _: (DataLoader(IDS, 5, num_workers=1), {}),
    "loader of a pass": lambda _: (DataLoader(IDS, batch_sampler=a_long_pass()), {}),
    "pass": lambda _: (a_long_pass(), {"load": IDS.__getitem__}),
    "files": lambda folder: (a_file_pass(folder), {"load": ids_in}),
}


@pytest.mark.parametrize("prefetch", [None, False])
@pytest.mark.parametrize("source", SOURCES)
def test_rows_come_early_by_default(worker, fetched_early, tmp_path, source, prefetch):
    batches, options = SOURCES[source](tmp_path)
    train(*wrap(worker), batches, prefetch=prefetch, **options)
    assert_job_has(worker.job, trained_alone(BATCHES))
    if prefetch is None:
        assert_most_came_early(fetched_early)
    else:
        assert not fetched_early


def test_ids_are_found_in_columns_of_arrow(worker, fetched_early, tmp_path):
    model, optimizer = wrap(worker)
    for table in optimizer.steps(a_file_pass(tmp_path)):
        loss_of(model, ids_in(table)).backward()
        optimizer.step()
    assert_most_came_early(fetched_early)


def test_a_loader_of_the_scripts_own_with_no_workers_is_never_drawn_early(worker, fetched_early):
    train(*wrap(worker), DataLoader(IDS, 5))
    assert not fetched_early


@pytest.mark.parametrize("accumulate", [1, 2])
@pytest.mark.parametrize("source", ["pass", "files", "loader"])
def test_each_batch_is_loaded_once_in_order_and_may_share_a_buffer(
    worker, fetched_early, tmp_path, source, accumulate
):
    def load(batch):
        loaded.append((ids_in(batch) if source == "files" else IDS[batch]).tolist())
        return buffer.copy_(torch.tensor(loaded[-1]))

    (model, optimizer), buffer, loaded, seen = wrap(worker), IDS[:5].clone(), [], []
    batches = a_file_pass(tmp_path) if source == "files" else a_long_pass()
    if source == "loader":
        batches, load = DataLoader(range(len(IDS)), batch_sampler=batches, collate_fn=load), None
    for ids in optimizer.steps(batches, load=load, accumulate=accumulate):
        loss_of(model, ids).backward()
        optimizer.step()
        seen.append(ids.tolist())
    assert loaded == seen == [each.tolist() for each in BATCHES]
    assert fetched_early


def test_a_wrong_forecast_costs_only_time(worker, fetched_early):
    model, optimizer = wrap(worker)
    for at, (ids, other) in enumerate(
        optimizer.steps(a_long_pass(), load=lambda it: (IDS[it].numpy(), IDS[it]))
    ):
        assert isinstance(ids, np.ndarray)
        loss_of(model, other if at < 5 else other.flip(1)).backward()
        optimizer.step()
    assert USERS[7] in fetched_early
    assert_job_has(worker.job, trained_alone([*BATCHES[:5], *(it.flip(1) for it in BATCHES[5:])]))


@pytest.mark.parametrize("error", [KeyError, StopIteration])
def test_the_error_of_an_early_load_comes_in_its_turn(worker, fetched_early, error):
    def load(items):
        loads.append(items[0])
        if loads.count(50) == 1:
            raise error
        return IDS[items]

    (model, optimizer), loads, trained = wrap(worker), [], []
    with pytest.raises(KeyError if error is KeyError else RuntimeError):
        trained.extend(after_steps(model, optimizer, a_long_pass(), load=load))
    assert (len(trained), loads) == (10, list(range(0, 55, 5)))
    train(model, optimizer, a_long_pass(), load=load)
    assert_job_has(worker.job, trained_alone(BATCHES))


def test_the_error_of_a_batch_that_is_drawn_early_comes_in_its_turn(worker, fetched_early):
    def collate(numbers):
        if len(IDS) - 1 in numbers:
            raise KeyError("the last batch")
        return IDS[numbers]

    (model, optimizer), trained = wrap(worker), []
    loader = DataLoader(range(len(IDS)), len(BATCHES[0]), num_workers=1, collate_fn=collate)
    with pytest.raises(KeyError, match="the last batch"):
        trained.extend(after_steps(model, optimizer, loader))
    assert fetched_early
    assert len(trained) == len(BATCHES) - 1


@pytest.mark.parametrize(("batches", "load"), [(BATCHES, len), (a_long_pass(), IDS)])
def test_load_is_a_function_for_a_pass(worker, batches, load):
    for steps in worker.steps, wrap(worker)[1].steps:
        with pytest.raises(paceline.InvalidArgument, match="load="):
            steps(batches, load=load)


def tower_of_two(worker):
    torch.manual_seed(0)
    model = torch.nn.Sequential(torch.nn.Linear(2, 3), torch.nn.Linear(3, 1))
    inner = torch.optim.SGD(model.parameters(), 0.01)
    return model, inner if worker is None else pt.Optimizer(inner, model, worker)


@pytest.mark.parametrize("source", ["pass", "loader"])
def test_a_layer_that_makes_the_batches_gets_its_gradient(worker, source):
    def load(items):
        return model[0](IDS[items].float()), model[1].bias

    def backward(hidden, bias):
        (model[1](hidden) + bias).square().mean().div(2).backward()

    model, optimizer = tower_of_two(None)
    for pair in torch.arange(len(IDS)).view(-1, 2, 5):
        for items in pair:
            backward(*load(items))
        optimizer.step()
        optimizer.zero_grad()
    expected, batches = model.state_dict(), a_long_pass()
    model, optimizer = tower_of_two(worker)
    if source == "loader":
        batches, load = DataLoader(range(len(IDS)), batch_sampler=batches, collate_fn=load), None
    for batch in optimizer.steps(batches, load=load, accumulate=2):
        backward(*batch)
        optimizer.step()
    torch.testing.assert_close(model.state_dict(), expected)


@pytest.mark.parametrize("options", [{}, {"accumulate": 2}, {"prefetch": True}])
def test_rows_that_load_has_looked_up_are_refused(worker, options):
    model, optimizer = wrap(worker)
    loop = iter(optimizer.steps(a_pass(), load=lambda it: model.user(IDS[it, 0]), **options))
    with pytest.raises(paceline.InvalidArgument, match="looked up outside this batch"):
        next(loop).sum().backward()


def test_a_batch_of_the_scripts_own_never_comes_again_without_its_graph(worker):
    def evicted_once():
        for at, hidden in enumerate(optimizer.steps(model[0](it.float()) for it in BATCHES)):
            model[1](hidden).square().mean().backward()
            if at == 2:
                command(worker.job, "evict", "w")
            optimizer.step()

    model, optimizer = tower_of_two(worker)
    with pytest.raises(paceline.StepDropped, match="detach"):
        evicted_once()
