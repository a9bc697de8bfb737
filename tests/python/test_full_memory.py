"""Workers that push more at once than the primaries can stage."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

WORKERS, STEPS, SIZE = 24, 8, 1_500_000


@pytest.mark.parametrize("group", ["off", "host"])
def test_every_step_is_saved_once(up, group):
    cluster = up(shards=6, replicas=1, durability="memory", mode="async")
    cluster.run("down")
    file = cluster.job / "job.toml"
    assert "memory_mb = 0" in file.read_text()
    file.write_text(file.read_text().replace("memory_mb = 0", "memory_mb = 16"))  # Four slices.
    cluster.run("up")

    def train(index):
        with cluster.connect(f"w{index}", host_group=group) as worker:
            table, ones = worker.dense("t", SIZE), np.ones(SIZE, np.float32)
            for ticket in [worker.begin(timeout=30).push({table: ones}) for _ in range(STEPS)]:
                ticket.wait(timeout=30)

    with ThreadPoolExecutor(WORKERS) as pool:
        list(pool.map(train, range(WORKERS)))
    assert (cluster.observe("t") == WORKERS * STEPS).all()
