"""A script trains two passes and then a named source, and crashes before it saves. Every restart is
refused as if it had stopped early, or trains the source again.

The control does not crash.
Promise: docs/pytorch.md: what is finished under a name is skipped
Kind: needless error
"""

from one_weight import Crash, is_wrong, launch

import verdict


class Source:
    position = 0

    def __iter__(self):
        while self.position < 4:
            self.position += 1
            yield self.position

    def state_dict(self):
        return {"position": self.position}

    def load_state_dict(self, state):
        self.position = state["position"]


def main(job, scratch, control):
    for crashes in not control, False, False:
        with launch(job, "trainer") as script:
            for name in "ab":
                script.train_pass(name, 2)
            for _ in script.optimizer.steps(Source(), name="stream"):
                script.step()
            if crashes:
                raise Crash
            script.model.state_dict()
    return is_wrong(job, 8)


verdict.conclude(verdict.on_patient_cluster, main)
