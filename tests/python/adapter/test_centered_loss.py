"""pt.centered_log_loss, with no cluster."""

import pytest
import torch
from torch import nn
from torch.nn.functional import binary_cross_entropy_with_logits as log_loss

import paceline.torch as pt


def draw(*shape):
    random = torch.Generator().manual_seed(1)
    logits = torch.randn(shape, generator=random, dtype=torch.float64)
    return logits, torch.bernoulli((logits - 1).sigmoid(), generator=random)


def gradient_of(loss, logits, labels):
    logits = logits.clone().requires_grad_()
    loss(logits, labels).backward()
    return logits.grad


@pytest.mark.parametrize("dtype", [torch.float64, torch.float32, torch.bfloat16])
def test_its_value_is_the_log_loss(dtype):
    logits, labels = (it.to(dtype) for it in draw(200, 2))
    torch.testing.assert_close(
        pt.centered_log_loss(logits, labels), log_loss(logits, labels), rtol=0, atol=0
    )


def test_each_task_keeps_a_twentieth_of_the_pull_on_its_bias():
    batch = draw(200, 3)
    plain, centered = (gradient_of(it, *batch) for it in (log_loss, pt.centered_log_loss))
    torch.testing.assert_close(centered.sum(0), plain.sum(0) / 20)


def test_a_shift_of_all_logits_changes_the_gradient_a_twentieth_as_much():
    logits, _ = draw(200)
    batch = logits + 1e-6, logits.sigmoid()
    plain, centered = (gradient_of(it, *batch) for it in (log_loss, pt.centered_log_loss))
    torch.testing.assert_close(centered, plain / 20, rtol=1e-3, atol=0)


@pytest.mark.parametrize("shape", [(), (1,), (63, 2)])
def test_a_small_batch_gets_the_plain_gradient(shape):
    batch = draw(*shape)
    assert gradient_of(pt.centered_log_loss, *batch).equal(gradient_of(log_loss, *batch))


def test_saturated_logits_have_a_finite_gradient():
    gradient = gradient_of(pt.centered_log_loss, torch.full((100,), 1e4), torch.zeros(100))
    torch.testing.assert_close(gradient, torch.full((100,), 1 / 100 / 20))


def test_it_finds_the_same_weights_for_rare_clicks():
    random = torch.Generator().manual_seed(1)
    inputs = torch.randn(4096, 3, generator=random) + 1
    labels = torch.bernoulli((inputs.prod(1).tanh() - 4).sigmoid(), generator=random)
    found = []
    for loss in (log_loss, pt.centered_log_loss):
        model = nn.Linear(3, 1)
        for weights in model.parameters():
            nn.init.zeros_(weights)
        optimizer = torch.optim.Adam(model.parameters(), 0.1, (0.9, 0.99))
        for _ in range(600):
            optimizer.zero_grad()
            loss(model(inputs).squeeze(1), labels).backward()
            optimizer.step()
        found.append(nn.utils.parameters_to_vector(model.parameters()))
    torch.testing.assert_close(*found, rtol=0, atol=0.01)


def test_it_compiles_into_one_graph():
    batch = draw(200)
    compiled = torch.compile(pt.centered_log_loss, backend="aot_eager", fullgraph=True)
    torch.testing.assert_close(
        gradient_of(compiled, *batch), gradient_of(pt.centered_log_loss, *batch)
    )


def test_it_takes_the_narrow_logits_of_autocast():
    logits, labels = (it.float() for it in draw(200))
    narrow = logits.bfloat16()
    with torch.autocast("cpu"):
        assert pt.centered_log_loss(narrow, labels).equal(log_loss(narrow, labels))
        gradient = gradient_of(pt.centered_log_loss, narrow, labels)
    exact = gradient_of(pt.centered_log_loss, narrow.float(), labels)
    torch.testing.assert_close(gradient.float(), exact, rtol=0, atol=1e-4)


def test_a_scaled_loss_scales_all_of_its_gradient():
    batch = draw(200)
    scaled = gradient_of(lambda *it: 1024 * pt.centered_log_loss(*it), *batch)
    torch.testing.assert_close(scaled, 1024 * gradient_of(pt.centered_log_loss, *batch))
