"""A read that fails, or meets a change, is no verdict on a file."""

import pytest
from data_files import first_batch, trained, warnings, write

from paceline._files import parquet


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "data"


@pytest.fixture
def cluster(up):
    return up(shards=1, replicas=1)


def test_a_file_that_shrinks_as_it_is_opened_is_named(cluster, folder, monkeypatch):
    write(folder / "a.parquet", 0, 30)
    write(folder / "b.parquet", 30, 35)
    assert first_batch(cluster, "p", folder, 10) == list(range(10))
    footer_of = parquet.footer_of

    def overwritten(path):
        monkeypatch.setattr(parquet, "footer_of", footer_of)
        write(path, 100, 103)
        return footer_of(path)

    monkeypatch.setattr(parquet, "footer_of", overwritten)
    assert trained(cluster, "p", folder, 10) == list(range(30, 35))
    assert "a.parquet (has changed" in warnings(cluster)
