"""What workers report by name reaches `status` and Prometheus."""

import json
import threading
import time
from contextlib import ExitStack
from urllib.request import urlopen

import numpy as np
import pytest

ODD = 'é "x"} 1 \\'


def test_means_by_example_reach_status_and_prometheus(up):
    cluster = up(patient=True, shards=1, replicas=1, mode="async")
    with cluster.connect("a") as first, cluster.connect("b") as second:
        first.begin().push({}, examples=1, metrics={"ctr": 1, ODD: np.float32(-2)}).wait(60)
        first.begin().push({}, examples=10).wait(60)
        second.begin().push({}, examples=3, metrics={"ctr": 0.5}).wait(60)
        status = cluster.status()
        assert {each["name"]: each["metrics"]["ctr"] for each in status["workers"]} == {
            "a": {"sum": 1, "examples": 1},
            "b": {"sum": 1.5, "examples": 3},
        }
        (active,) = (it for it in status["nodes"] if it["role"] == "coordinator" and it["leader"])
        with urlopen(f"http://{active['http']}/metrics") as page:
            served = dict(line.rsplit(" ", 1) for line in page.read().decode().splitlines())
        label = json.dumps(ODD, ensure_ascii=False)
        assert float(served['paceline_worker_metric_total{metric="ctr"}']) == 2.5
        assert float(served['paceline_worker_metric_examples_total{metric="ctr"}']) == 4
        assert float(served[f"paceline_worker_metric_total{{metric={label}}}"]) == 0
        assert float(served[f"paceline_worker_negative_metric_total{{metric={label}}}"]) == 2

        done = threading.Event()

        def train():
            while not done.is_set():
                first.begin().push({}, metrics={"ctr": 0.25}).wait(60)
                time.sleep(0.01)

        thread = threading.Thread(target=train)
        thread.start()
        try:
            recent = json.loads(cluster.run("status", "--json", "--interval", "2"))
            assert recent["metrics"] == {"ctr": 0.25}
            assert "Metric        ctr: 0.25\n" in cluster.run("status", "--interval", "2")
        finally:
            done.set()
            thread.join()


def test_bad_metrics_are_refused_and_leave_the_step_open(up):
    cluster = up(patient=True, shards=1, replicas=1)
    with cluster.connect("w") as worker:
        most = {f"{i:064}": i for i in range(32)}
        worker.begin().push({}, metrics=most)
        step = worker.begin()
        for metrics, cause in [
            ({"another": 1}, "33 names of metrics, and the limit is 32"),
            ({"x" * 65: 1}, "1 to 64 bytes, not 65"),
            ({"": 1}, "1 to 64 bytes, not 0"),
            ({"a\nb": 1}, "control characters"),
            ({"ctr": float("nan")}, "'ctr' must be finite"),
            ({"ctr": np.ones(2)}, "'ctr' must be a number"),
            ({1: 1}, "must be a string"),
            ([1], "must be a dict"),
        ]:
            with pytest.raises(ValueError, match=cause):
                step.push({}, metrics=metrics)
        step.push({}).wait(60)
        worker.begin().push({}, metrics=most).wait(60)
        (shown,) = cluster.status()["workers"]
        assert shown["metrics"] == {name: {"sum": 2 * i, "examples": 2} for name, i in most.items()}


def test_status_warns_of_more_names_than_it_shows(up):
    cluster = up(patient=True, shards=1, replicas=1, mode="async")
    with ExitStack() as workers:
        for rank in range(9):
            assert not [it for it in cluster.status()["warnings"] if "metrics" in it]
            worker = workers.enter_context(cluster.connect(f"w{rank}"))
            worker.begin().push({}, metrics={f"{rank}/{i}": i for i in range(32)}).wait(60)
        assert "288 names of metrics, and only 256 are shown" in str(cluster.status()["warnings"])
