"""A server crashes if one thread closes a Model while another is in its tables().

Request threads ask the current model for its tables. The main thread swaps in a newly loaded export
and closes the old model. A reader should finish its call, or get "the model is closed". The process
dies of a use after free. With --control the old model is dropped and not closed.

Kind: crash
Needs: plain use
Promise: V1, docs/serving.md: "Any number of threads may read it". Closable: "Calls that are under
  way keep it until they end".
Cause: python/paceline/_serving.py, Model.tables. It passes `self._held().connection.pointer` and
  keeps no reference to the catalog, so close() frees the library's model while
  paceline_model_tables walks it without the GIL.
"""

import subprocess
import sys
import tempfile

import paceline

from verdict import CONTROL, conclude

SERVER = """
import sys, threading, time, paceline
path, closes = sys.argv[1], sys.argv[2] == "True"
model, end, wrong = paceline.load_export(path), time.time() + 15, []
def serve():
    while time.time() < end and not wrong:
        try:
            if len(model.tables()) != 240:
                wrong.append("tables are missing")
        except Exception as error:
            if "closed" not in str(error):
                wrong.append(repr(error))
threads = [threading.Thread(target=serve) for _ in range(3)]
for thread in threads:
    thread.start()
while time.time() < end and not wrong:
    old, model = model, paceline.load_export(path)
    if closes:
        old.close()
for thread in threads:
    thread.join()
sys.exit(wrong[0] if wrong else 0)
"""


def main():
    path = tempfile.mkdtemp() + "/model.safetensors"
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as worker:
        for number in range(240):
            worker.sparse(f"embeddings.feature_{number}", 4, optimizer=paceline.Adagrad())
        paceline.export(path, job)
    code = subprocess.run(
        [sys.executable, "-c", SERVER, path, str(not CONTROL)], timeout=60
    ).returncode
    print("the server ended with", code)
    return code != 0


if __name__ == "__main__":
    conclude(main)
