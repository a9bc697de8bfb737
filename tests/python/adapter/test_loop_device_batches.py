"""Data that is on a device. A stand-in plays the device's streams, so no hardware is needed."""

import pytest
import torch
from loop_support import IDS, loss_of, wrap

import paceline

DEVICE = torch.device("cuda", 0)


class OnDevice(torch.Tensor):
    is_cpu, device = False, DEVICE

    def __array__(self, *_):
        raise TypeError("can't convert cuda:0 device type tensor to numpy")


@pytest.fixture
def uploads(monkeypatch):
    """Pairs of a tensor and the values that it gets once somebody waits for the device."""

    def synchronize(device):
        assert device == DEVICE
        while pending:
            torch.Tensor.copy_(*pending.pop())

    pending = []
    monkeypatch.setattr(torch.accelerator, "current_accelerator", lambda **_: torch.device("cuda"))
    monkeypatch.setattr(torch.accelerator, "synchronize", synchronize)
    return pending


@pytest.mark.parametrize("prefetch", [None, lambda _: {}])
def test_a_batch_that_comes_again_was_copied_after_its_upload(worker, request, prefetch):
    def upload(number):
        uploads.append((torch.zeros(4).as_subclass(OnDevice), torch.full((4,), number)))
        return {"ids": uploads[-1][0]}

    model, optimizer = wrap(worker)
    uploads, seen = request.getfixturevalue("uploads"), []
    batches = map(upload, range(1, 7))
    for _ in range(2):
        for batch in optimizer.steps(batches, prefetch=prefetch):
            torch.accelerator.synchronize(DEVICE)
            seen.append(int(batch["ids"][0]))
            batch["ids"].neg_()
            if len(seen) == 4:
                break
            loss_of(model, IDS).backward()
            optimizer.step()
    assert seen == [1, 2, 3, 4, 4, 5, 6]


def test_a_fingerprint_is_of_a_tensors_values_wherever_they_are():
    ids, weights = torch.arange(12).view(3, 4), torch.tensor([0.5, 2])
    assert paceline.fingerprint(ids) == paceline.fingerprint(ids.numpy())
    assert paceline.fingerprint(ids.as_subclass(OnDevice)) == paceline.fingerprint(ids)
    assert paceline.fingerprint(list(ids.as_subclass(OnDevice))) == paceline.fingerprint(ids)
    for other in weights.bfloat16(), weights.clone().requires_grad_():
        assert paceline.fingerprint(other) == paceline.fingerprint(weights)
    for other in ids.to_sparse(), ids.to("meta"):
        with pytest.raises(paceline.InvalidArgument, match="dense tensors"):
            paceline.fingerprint(other)
