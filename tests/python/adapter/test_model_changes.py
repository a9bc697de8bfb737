"""A job remembers what earlier models have left in it, and its servers notice every change."""

import json
import uuid

import pytest
import torch
from tables_support import sgd
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt
from paceline._kept import Kept


def launch(job, model, strict=False, **options):
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(
            sgd(model), model, worker, strict=strict, run=uuid.uuid4().hex, **options
        )
        for _ in optimizer.steps([0]):
            top = next(it for name, it in model.named_modules() if name.endswith("top"))
            (0 * top.bias.sum()).backward()
            optimizer.step()
        state = model.state_dict()
        return {name: it.clone() if torch.is_tensor(it) else it for name, it in state.items()}


def parts(**modules):
    return nn.ModuleDict({"top": nn.Linear(2, 1), **modules})


def describe_as_0_8_0(job):
    kept = Kept("paceline.model")
    with paceline.connect(job) as worker, paceline.observe(job) as observer:
        fields = json.loads(kept.read(observer, ["description"])["description"])
        old = {name: fields[name] for name in ("format", "tables", "entries", "start", "values")}
        worker.assign(dict([kept.atom("description", json.dumps(old).encode())]))


class Head(nn.Linear):
    def __init__(self, learns=False):
        super().__init__(3, 3)
        self.level = (nn.Parameter if learns else nn.Buffer)(torch.randn(5))
        self.salt = int(torch.randint(2**40, ()))

    def get_extra_state(self):
        return self.salt

    def set_extra_state(self, state):
        self.salt = state


def ads(rows, **options):
    model = parts(ad=nn.Embedding(rows, 2, padding_idx=-1))
    return pt.convert(model, expire_after=1000, **options)


@pytest.mark.parametrize("how", ["plain", "upgraded", "wrapped", "in buffers=", "as a parameter"])
def test_a_layer_returns_with_all_its_state(job, how):
    before = launch(job, parts(head=Head()))
    launch(job, parts())
    launch(job, parts(other=nn.Linear(7, 7)))
    if how == "upgraded":
        describe_as_0_8_0(job)
    model = parts(head=Head(learns=how == "as a parameter"))
    with pytest.raises(ValueError, match=r"no tables for .*head\.level"):
        launch(job, model, strict=True)
    buffers = {"head.level": "mean"} if how == "in buffers=" else {}
    after = launch(job, nn.Sequential(model) if how == "wrapped" else model, buffers=buffers)
    assert_close({name.removeprefix("0."): it for name, it in after.items()}, before)


def test_a_buffer_leaves_buffers_only_by_a_drop_and_then_starts_afresh(job):
    launch(job, parts(head=Head()))
    launch(job, parts(head=Head()), buffers={"head.level": "mean"})
    launch(job, parts())
    with pytest.raises(ValueError, match="Name them in buffers= again"):
        launch(job, parts(head=Head()))
    paceline.drop_table("head.level", job)
    own = (model := parts(head=Head())).head.level.clone()
    assert_close(launch(job, model)["head.level"], own)


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_feature_returns_smaller_only_after_a_drop(job, is_upgraded):
    launch(job, ads(10))
    launch(job, parts())
    if is_upgraded:
        describe_as_0_8_0(job)
    with pytest.raises(ValueError, match=r"shape \(6, 2\), not shape \(10, 2\)"):
        launch(job, ads(6))
    assert pt.attach(ads(6), job, strict=False).skipped == (["ad.weight"], [], [])
    paceline.drop_table("ad.weight", job)
    with pytest.raises(ValueError, match="strict=False"):
        launch(job, ads(6), strict=True)
    own = (model := ads(6)).ad.weight.detach().clone()
    assert_close(launch(job, model)["ad.weight"], own)


def test_a_feature_that_returns_grown_gets_the_modules_new_rows(job):
    old = launch(job, ads(6))["ad.weight"]
    launch(job, parts())
    new = (model := ads(10)).ad.weight.detach()[6:].clone()
    assert_close(launch(job, model)["ad.weight"], torch.cat([old, new]))


def test_a_load_takes_nothing_of_what_was_left(job, tmp_path):
    launch(job, parts(head=Head(), ad=nn.Embedding(6, 2)))
    launch(job, parts())
    paceline.export(tmp_path / "export", job)
    model = parts(head=Head(), ad=nn.Embedding(10, 2))
    own = model.ad.weight.detach().clone(), model.head.level.clone()
    assert not pt.load(model, tmp_path / "export", strict=False).mismatched_keys
    assert_close((model.ad.weight, model.head.level), own)


def geo(is_nested):
    table = {"ad": nn.Embedding(9, 2)}
    return parts(geo=nn.ModuleDict(table)) if is_nested else parts(**table)


@pytest.mark.parametrize("between", ["nothing", "a removal", "an upgrade"])
@pytest.mark.parametrize("is_nested", [False, True])
def test_a_prefix_on_a_part_of_the_model_is_no_wrapper(job, is_nested, between):
    old, new = ["ad.weight", "geo.ad.weight"][:: 1 if is_nested else -1]
    before = launch(job, geo(not is_nested))
    if between == "a removal":
        launch(job, parts())
    elif between == "an upgrade":
        describe_as_0_8_0(job)
    with pytest.raises(ValueError, match=f"names={{'{new}': '{old}'}}"):
        launch(job, geo(is_nested))
    with pytest.raises(ValueError, match="names="):
        pt.attach(geo(is_nested), job, strict=False)
    assert_close(launch(job, geo(is_nested), names={new: old})[new], before[old])


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("grows", ["inside", "outside"])
def test_a_model_that_has_grown_in_a_new_wrapper_is_found_again(job, grows, is_upgraded):
    def wrapped():
        if grows == "inside":
            return nn.ModuleDict({"net": parts(head=Head())})
        return nn.ModuleDict({"net": parts(), "head": Head()})

    first, grown = launch(job, parts()), launch(job, wrapped())
    assert_close(grown["net.top.weight"], first["top.weight"])
    if is_upgraded:
        describe_as_0_8_0(job)
    for strict in True, False:
        assert_close(launch(job, wrapped(), strict), grown)
    pt.attach(bare := parts(head=Head()), job)
    assert_close(bare.state_dict(), {name.removeprefix("net."): it for name, it in grown.items()})


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("learns", [False, True])
def test_servers_notice_a_buffer_that_moves_to_a_table(job, strict, learns):
    launch(job, parts(head=Head()))
    scorer = pt.attach(parts(head=Head()), job, strict=strict)
    with pt.follow(parts(head=Head()), job, strict=strict) as follower:
        launch(job, parts(head=Head(learns)), buffers={} if learns else {"head.level": "mean"})
        for server in scorer, follower:
            with pytest.raises(ValueError, match=r"differs in \['head.level'\]"):
                server.refresh()


@pytest.mark.parametrize("serve", [pt.attach, pt.follow])
def test_servers_notice_a_jobs_first_description(job, serve):
    with pytest.raises(ValueError, match="once a trainer has made its optimizer"):
        serve(parts(), job, strict=False)
    with paceline.connect(job) as worker:
        for name, size in ("top.weight", 2), ("top.bias", 1):
            worker.dense(name, size, optimizer=paceline.SGD(0.1), reduce="mean")
    whole, early = (serve(it, job, strict=False) for it in (parts(), parts(head=Head())))
    early.refresh()
    launch(job, parts(head=Head()))
    whole.refresh()
    with pytest.raises(ValueError, match=r"differs in .*head\.level"):
        early.refresh()
    if serve is pt.follow:
        whole.close()
        early.close()


def with_prior(size, name="prior", learns=False):
    model = parts()
    setattr(model, name, (nn.Parameter if learns else nn.Buffer)(torch.rand(size)))
    return model


@pytest.mark.parametrize("how", ["plain", "returns", "in buffers=", "as a parameter"])
def test_a_buffer_of_another_shape_is_refused_and_keeps_its_values(job, how):
    before = launch(job, with_prior(5))["prior"]
    if how == "returns":
        launch(job, parts())
    buffers = {"prior": "mean"} if how == "in buffers=" else {}
    with pytest.raises(ValueError, match=r"shape \(8,\), not shape \(5,\).* optimizer.editing"):
        launch(job, with_prior(8, learns=how == "as a parameter"), buffers=buffers)
    assert_close(launch(job, with_prior(5))["prior"], before)


def test_a_buffer_gets_another_shape_by_an_edit_or_under_another_name(job):
    before = launch(job, with_prior(5))["prior"]
    with paceline.connect(job) as worker:
        model = with_prior(5)
        with pt.Optimizer(sgd(model), model, worker, run="grow").editing("grow"):
            model.prior = torch.cat([model.prior, torch.zeros(3)])
    assert_close(launch(job, with_prior(8))["prior"], torch.cat([before, torch.zeros(3)]))
    own = (model := with_prior(9, "fresh")).fresh.clone()
    assert_close(launch(job, model)["fresh"], own)
