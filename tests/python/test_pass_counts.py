import numpy as np
from data_files import write_table

import paceline


def test_a_finished_pass_over_files_tells_its_examples_also_to_a_late_worker(up, tmp_path):
    write_table(tmp_path / "data" / "a.parquet", np.arange(250))
    cluster, files = up(), paceline.FilePass("p", tmp_path / "data", 64)
    for name in "trains", "comes late":
        with cluster.connect(name) as worker:
            assert worker._pass_count("another") == (0, 0, 0, 0)
            for step, batch in worker.steps(files):
                step.push(examples=len(batch))
            assert worker._pass_count("p") == (250, 250, 250, 4)
