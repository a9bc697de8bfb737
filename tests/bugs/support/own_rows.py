"""A rank's own batches, which go on where they were after a restart."""


class Rows:
    def __init__(self, batches):
        self.batches, self.position = list(batches), 0

    def __iter__(self):
        while self.position < len(self.batches):
            self.position += 1
            yield self.batches[self.position - 1]

    def state_dict(self):
        return {"position": self.position}

    def load_state_dict(self, state):
        self.position = state["position"]
