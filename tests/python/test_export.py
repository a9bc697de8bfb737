import json
import os
import struct

import numpy as np
import pytest
import torch
from safetensors import safe_open
from safetensors.torch import load_file

import paceline


@pytest.mark.parametrize("source", ["job", "checkpoint"])
def test_plain_pytorch_loads_an_export(up, tmp_path, source):
    cluster = up(shards=3)
    random = np.random.default_rng(1)
    keys = np.append(random.integers(1, 2**63, 100_000, np.uint64), np.uint64([0, 2**64 - 1]))
    with cluster.connect("w") as worker:
        ads = worker.sparse("ads", dim=5, optimizer=paceline.Adam(), init=paceline.Normal(1))
        tower = worker.dense('a "tower"', size=1_000_001, optimizer=paceline.Adagrad())
        worker.sparse("unused", dim=2)
        rows = random.standard_normal((len(keys), 5), np.float32)
        worker.begin().push({ads: (keys, rows), tower: random.random(1_000_001, np.float32)})

    file = tmp_path / "out" / "model.safetensors"
    if source == "job":
        report = cluster.run("export", file, "--json")
    else:
        cluster.run("checkpoint", tmp_path / "saved")
        report = cluster.run("export", file, "--json", "--from", tmp_path / "saved")

    tensors = load_file(file)
    exported_keys = tensors["ads.keys"].numpy().view(np.uint64)
    np.testing.assert_array_equal(np.sort(exported_keys), np.sort(keys))
    np.testing.assert_array_equal(tensors["ads.values"], cluster.observe("ads", exported_keys))
    np.testing.assert_array_equal(tensors['a "tower"'], cluster.observe('a "tower"'))
    assert tensors["ads.keys"].dtype == torch.int64
    assert tensors["unused.values"].shape == (0, 2)
    assert safe_open(file, "pt").metadata()["paceline.clock"] == "1"
    assert json.loads(report)["weights"] == 5 * len(keys) + 1_000_001
    assert list(file.parent.iterdir()) == [file]


def test_an_export_follows_the_umask_or_the_file_that_it_replaces(up, tmp_path):
    cluster = up(shards=1, replicas=1)
    with cluster.connect("w") as worker:
        worker.dense("w", size=2)

    def export(name, umask):
        before = os.umask(umask)
        try:
            paceline.export(tmp_path / name, cluster.job)
        finally:
            os.umask(before)
        return (tmp_path / name).stat()

    assert export("open", umask=0o022).st_mode & 0o777 == 0o644
    assert export("closed", umask=0o077).st_mode & 0o777 == 0o600
    assert export("open", umask=0o077).st_mode & 0o777 == 0o644
    assert export("closed", umask=0o022).st_mode & 0o777 == 0o600

    group = 4242 if os.geteuid() == 0 else max([os.getegid(), *os.getgroups()])
    os.chown(tmp_path / "closed", -1, group)
    os.chmod(tmp_path / "closed", 0o640)
    replaced = export("closed", umask=0o077)
    assert (replaced.st_gid, replaced.st_mode & 0o777) == (group, 0o640)


def test_an_export_keeps_the_access_list_of_the_file_that_it_replaces(up, tmp_path):
    cluster = up(shards=1, replicas=1)
    file, attribute = tmp_path / "model", "system.posix_acl_access"
    paceline.export(file, cluster.job)
    # As `setfacl` writes u::rw,u:4242:r,g::-,m::r,o::-.
    entries = [(1, 6, -1), (2, 4, 4242), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    access = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(file, attribute, access)
    except OSError:
        pytest.skip("this file system has no access lists")
    paceline.export(file, cluster.job)
    assert os.getxattr(file, attribute) == access


def test_only_options_that_are_new_raise_the_format(tmp_path):
    with paceline.local_cluster(shards=1, replicas=1) as job, paceline.connect(job) as worker:
        for name, options, number in [
            ("plain", {"min_count": 2, "average": 0.9, "optimizer": paceline.Adam(0.1)}, "2"),
            ("bounded", {"max_rows": 100}, "4"),
            ("halved", {"store_bf16": True}, "4"),
        ]:
            worker.sparse(name, dim=2, **options)
            paceline.export(tmp_path / name, job)
            with safe_open(tmp_path / name, "np") as file:
                assert file.metadata()["paceline.format"] == number
            assert name in paceline.load_export(tmp_path / name).tables()
            paceline.drop_table(name, job)
