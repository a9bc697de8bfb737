"""A forked child drops what it has inherited without a word."""

FORKS = """
import gc, os, paceline
observer = paceline.observe()
if os.fork() == 0:
    del observer
    gc.collect()
    os._exit(0)
os.wait()
observer.tables()
"""


def test_a_child_drops_its_parents_connection_in_silence(shared_cluster, capfd):
    with shared_cluster.python("-c", FORKS) as script:
        assert script.wait() == 0
    assert "IndexError" not in capfd.readouterr().err
