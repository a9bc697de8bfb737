"""Tables, buffers and followers on a GPU."""

import copy
from functools import partial

import pytest
import torch
from tables_support import Table, assert_alike, backward, editing, in_threads, loop, needs_gpu, sgd
from torch import nn
from torch.testing import assert_close

import paceline
import paceline.torch as pt

pytestmark = needs_gpu

BATCHES = torch.randint(50, (6, 32, 4), generator=torch.Generator().manual_seed(0))


class Model(nn.Module):
    def __init__(self, norm=nn.BatchNorm1d):
        torch.manual_seed(0)
        super().__init__()
        self.user, self.tags = nn.Embedding(50, 8), nn.EmbeddingBag(50, 8, padding_idx=1)
        self.top = nn.Sequential(nn.Linear(16, 8, bias=False), norm(8), nn.Tanh(), nn.Linear(8, 1))
        self.register_buffer("salt", torch.tensor(2**40 + 1))

    def forward(self, ids):
        ids = (ids + self.salt) % 50
        return self.top(torch.cat([self.user(ids[:, 0]), self.tags(ids[:, 1:])], 1))


def train(model, optimizer, batches=BATCHES, before_step=lambda: None):
    for ids in loop(optimizer, batches):
        optimizer.zero_grad()
        backward(optimizer, model(ids.cuda()).square().mean(), len(ids))
        before_step()
        optimizer.step()
    return model.eval()(BATCHES[0].cuda())


@pytest.mark.parametrize("kind", [torch.optim.SGD, torch.optim.Adagrad])
def test_a_model_with_buffers_trains_as_in_pytorch(worker, kind):
    assert_alike(worker, Model().cuda(), train, lambda model: kind(model.parameters(), 0.05))


def test_mixed_precision_with_a_scaler(worker):
    def script(model, optimizer, scaler):
        for ids in loop(optimizer, BATCHES.repeat(2, 1, 1)):
            optimizer.zero_grad()
            with torch.autocast("cuda"):
                loss = model(ids.cuda()).square().mean()
            scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()
        assert scaler.get_scale() < 2.0**20
        return scaler.get_scale()

    theirs = Model().cuda()
    ours = pt.convert(copy.deepcopy(theirs))
    own, other = (torch.amp.GradScaler(init_scale=2.0**20) for _ in range(2))  # It overflows.
    optimizer = pt.Optimizer(sgd(ours), ours, worker, scaler=own)
    assert script(ours, optimizer, own) == script(theirs, sgd(theirs), other)
    assert_close(ours.state_dict(), theirs.state_dict(), atol=1e-3, rtol=1e-3)


def test_two_workers_clip_their_mean_gradient():
    def work(job, rank):
        with paceline.connect(job) as worker:
            optimizer = pt.Optimizer(
                sgd(models[rank]), models[rank], worker, clip_norm=0.1, rank=rank, workers=2
            )
            train(models[rank], optimizer, BATCHES.chunk(2, 1)[rank])

    plain = Model(nn.LayerNorm).cuda()
    models = [pt.convert(copy.deepcopy(plain)) for _ in range(2)]
    train(plain, sgd(plain), before_step=lambda: nn.utils.clip_grad_norm_(plain.parameters(), 0.1))
    with paceline.local_cluster(replicas=1, mode="lockstep", min_workers=2) as job:
        in_threads(partial(work, job, 0), partial(work, job, 1))
        pt.attach(models[0], job)
        assert_close(models[0].state_dict(), plain.state_dict(), atol=1e-5, rtol=1e-5)


def test_a_follower_scores_on_the_gpu(worker):
    model, served = pt.convert(Model()).cuda(), pt.convert(Model()).cuda().eval()
    expected = train(model, pt.Optimizer(sgd(model), model, worker))
    with pt.follow(served, worker.job):
        assert_close(served(BATCHES[0].cuda()), expected)


def test_tables_that_start_on_the_servers_follow_the_model_to_the_gpu(worker):
    huge = nn.Embedding(10**11, 4, device="meta")
    model = pt.convert(nn.ModuleList([huge, Table()]), init=paceline.Constant(1)).cuda()
    optimizer = pt.Optimizer(sgd(model, 1), model, worker)
    ids = torch.arange(3, device="cuda")
    before = [each(ids).detach() for each in model]
    for _ in optimizer.steps(range(2)):
        sum(each(ids).sum() for each in model).backward()
        assert model[0].weight.grad.values.is_cuda
        optimizer.step()
    assert_close([each(ids) for each in model], [it - 2 for it in before])


def test_a_model_on_the_gpu_is_edited_compiled_and_taken_back_to_the_host(worker):
    def script(model, optimizer):
        train(torch.compile(model, backend="aot_eager"), optimizer)
        with editing(optimizer):
            model.user.weight.data.mul_(0.5)
            model.salt += 1
        train(model.train(), optimizer)
        return model.cpu()(BATCHES[0])

    assert_alike(worker, Model().cuda(), script)
