"""With TorchRec itself, whose kernels fit only the PyTorch of the `oldest` stage."""

import re
from functools import partial
from importlib import import_module

import pytest
import torch
from torch import optim
from torch.distributed.optim import _apply_optimizer_in_backward

import paceline
import paceline.torch as pt

torchrec = pytest.importorskip("torchrec")
dlrm = import_module("torchrec.models.dlrm")
rec = import_module("torchrec.optim")

FEATURES = ["user", "ad", "seen_ads"]


def make_model(device="cpu", ids=30):
    torch.manual_seed(0)
    tables = [
        torchrec.EmbeddingBagConfig(ids, 4, "users", feature_names=["user"]),
        torchrec.EmbeddingBagConfig(
            ids, 4, "ads", feature_names=["ad", "seen_ads"], pooling=torchrec.PoolingType.MEAN
        ),
    ]
    bags = torchrec.EmbeddingBagCollection(tables, device=torch.device(device))
    return dlrm.DLRM(bags, 3, [8, 4], [8, 1]), bags


def batch(seed):
    random = torch.Generator().manual_seed(seed)
    lengths = torch.randint(3, [len(FEATURES) * 8], generator=random)
    ids = torch.randint(30, [int(lengths.sum())], generator=random)
    features = torchrec.KeyedJaggedTensor(FEATURES, ids, lengths=lengths)
    return torch.randn(8, 3, generator=random), features


def train(model, optimizer, seeds):
    for seed in seeds:
        optimizer.zero_grad()
        (model(*batch(seed)) - 1).square().mean().backward()
        optimizer.step()


def for_dense(model):
    named = {name: it for name, it in model.named_parameters() if "sparse_arch" not in name}
    return rec.KeyedOptimizerWrapper(named, partial(optim.Adam, lr=0.01, eps=1e-4))


def combined(model, bags, **options):
    rows = partial(rec.RowWiseAdagrad, lr=0.1, **options)
    keyed = rec.KeyedOptimizerWrapper(dict(bags.named_parameters()), rows)
    return rec.CombinedOptimizer([("rows", keyed), rec.CombinedOptimizer([for_dense(model)])])


def in_backward(model, bags):
    _apply_optimizer_in_backward(rec.RowWiseAdagrad, bags.parameters(), {"lr": 0.1})
    return for_dense(model)


def only_rows(model, bags):
    model.requires_grad_(False)
    return rec.RowWiseAdagrad(bags.requires_grad_().parameters(), lr=0.1, maximize=True)


def with_options(model, bags):
    return combined(model, bags, eps=0.01, lr_decay=0.1, initial_accumulator_value=0.001)


@pytest.mark.parametrize("make_optimizer", [combined, with_options, in_backward, only_rows])
def test_a_dlrm_gets_the_weights_that_torchrec_gives_it(worker, make_optimizer):
    alone, bags = make_model()
    train(alone, make_optimizer(alone, bags), range(6))
    model, bags = make_model()
    inner = [make_optimizer(model, bags), *pt.optimizers_in_backward(model)]
    optimizer = pt.Optimizer(inner, pt.convert(model), worker)
    train(model, optimizer, optimizer.steps(range(6)))
    torch.testing.assert_close(model.state_dict(), alone.state_dict())


def test_a_loop_moves_the_scheduler_of_a_combined_optimizer(worker):
    def learn(model, optimizer, scheduler, steps):
        for step in steps:
            train(model, optimizer, [step])
            scheduler.step()

    alone, bags = make_model()
    inner = combined(alone, bags)
    learn(alone, inner, optim.lr_scheduler.ExponentialLR(inner, 0.5), range(4))
    model, bags = make_model()
    decay = optim.lr_scheduler.ExponentialLR(inner := combined(model, bags), 0.5)
    optimizer = pt.Optimizer(inner, pt.convert(model), worker)
    learn(model, optimizer, decay, optimizer.steps(range(4), scheduler=decay))
    torch.testing.assert_close(model.state_dict(), alone.state_dict())


def test_a_step_gets_the_rows_of_all_tables_in_one_read(worker, monkeypatch):
    model, bags = make_model()
    optimizer = pt.Optimizer(combined(model, bags), pt.convert(model), worker)
    clocks, read = [], paceline.Step.read

    def counted(step, *arguments, **options):
        clocks.append(step.clock)
        return read(step, *arguments, **options)

    monkeypatch.setattr(paceline.Step, "read", counted)
    train(model, optimizer, optimizer.steps(range(3)))
    assert clocks.count(optimizer.clock) == 1


def test_tables_on_the_meta_device_start_as_their_configs_say(worker):
    model, bags = make_model("meta", ids=10**10)
    dense = in_backward(model, bags)
    optimizer = pt.Optimizer([dense, *pt.optimizers_in_backward(model)], pt.convert(model), worker)
    train(model, optimizer, optimizer.steps(range(2)))
    ads = worker.tables()["sparse_arch.embedding_bag_collection.embedding_bags.ads.weight"]
    assert type(ads.init) is paceline.Uniform
    assert list(vars(ads.init).values())[:2] == pytest.approx([-1e-5, 1e-5])
    assert type(ads.optimizer) is paceline.RowWiseAdagrad


def test_a_collection_of_sequences_starts_as_its_config_says(worker):
    fill = partial(torch.nn.init.constant_, val=0.5)
    tables = [torchrec.EmbeddingConfig(30, 4, name, init_fn=fill) for name in FEATURES]
    rows = pt.convert(torchrec.EmbeddingCollection(tables, device=torch.device("meta")))
    pt.Optimizer(rec.RowWiseAdagrad(rows.parameters()), rows, worker)
    assert rows(batch(0)[1])["ad"].values().unique().tolist() == [0.5]


def test_row_wise_adagrad_takes_a_collection(worker):
    rows = pt.EmbeddingCollection({"user": 4, "ad": 8})
    pt.Optimizer(rec.RowWiseAdagrad(rows.parameters(), lr=0.5), rows, worker)
    assert worker.tables()["ad"].optimizer == paceline.RowWiseAdagrad(0.5)


def test_what_acts_in_its_own_step_is_refused(worker):
    model, bags = make_model()
    keyed = for_dense(pt.convert(model))
    for optimizer, words in [
        (rec.GradientClippingOptimizer(keyed), "clip_norm="),
        (rec.WarmupOptimizer(keyed, []), "scheduler="),
        (rec.Adam(bags.parameters()), "only names a kernel"),
        (combined(model, bags, weight_decay=0.1), "sparse_updates"),
    ]:
        with pytest.raises(ValueError, match=words):
            pt.Optimizer(optimizer, model, worker)
    pt.Optimizer(inner := combined(model, bags), model, worker)
    with pytest.raises(paceline.Error, match="not on the optimizer in it"):
        inner.step()


@pytest.mark.parametrize(
    "options", [{"learning_rate": 0.5}, {"lr": 0.1, "gradient_clipping": True, "max_gradient": 1}]
)
def test_options_of_the_fused_kernels_are_refused(worker, options):
    model, bags = make_model("meta")
    _apply_optimizer_in_backward(rec.RowWiseAdagrad, bags.parameters(), options)
    inner = [for_dense(pt.convert(model)), *pt.optimizers_in_backward(model)]
    with pytest.raises(ValueError, match=f"fused kernels take .*{min(options)}"):
        pt.Optimizer(inner, model, worker)
    assert not worker.tables()


def test_row_wise_adagrad_is_refused_for_a_table_that_stays_dense(worker):
    model, bags = make_model()
    pt.convert(bags, exclude=["embedding_bags.users"])
    with pytest.raises(ValueError, match=r"users\.weight is dense"):
        pt.Optimizer(combined(model, bags), model, worker)


def test_modules_that_keep_ids_or_optimizers_of_their_own_are_refused(worker):
    collisions = import_module("torchrec.modules.mc_modules")
    managed = import_module("torchrec.modules.mc_embedding_modules")
    fused = import_module("torchrec.modules.fused_embedding_modules")
    configs = [torchrec.EmbeddingBagConfig(16, 4, "ads", feature_names=["ad"])]
    policy = collisions.LRU_EvictionPolicy()
    mapper = collisions.MCHManagedCollisionModule(16, torch.device("cpu"), policy, 2)
    mappers = collisions.ManagedCollisionCollection({"ads": mapper}, configs)
    bags = torchrec.EmbeddingBagCollection(configs)
    for model, words in [
        (managed.ManagedCollisionEmbeddingBagCollection(bags, mappers), "max_rows=N"),
        (fused.FusedEmbeddingBagCollection(configs, optim.SGD, {"lr": 1}), "a plain Embedding"),
    ]:
        with pytest.raises(ValueError, match=words):
            pt.Optimizer(optim.SGD(pt.convert(model).parameters()), model, worker)


def test_the_ported_example_learns_as_the_original_does(python, job, repository):
    def losses(script):
        torchrun = (
            "-m",
            "torch.distributed.run",
            "--standalone",
            "--local-addr=127.0.0.1",
            "--nproc-per-node=2",
        )
        with python(*torchrun, repository / "examples" / "torchrec" / script, job=job) as process:
            output, _ = process.communicate()
        assert process.returncode == 0
        return list(map(float, re.findall(r"held-out loss (\d\.\d{4})", output)))

    original = losses("dlrm.py")
    assert max(original) < 0.55
    assert losses("dlrm_paceline.py") == pytest.approx(original, abs=0.02)
