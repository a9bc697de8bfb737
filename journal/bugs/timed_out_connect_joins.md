# A `connect` that timed out could still join

A lead from an independent test of the clients. The coordinator kept the request of a client that had hung up, so it could later replace a live worker of that name. Such a request now gets no
round until the client asks again. A join that is already in a round still commits. `Steps.AWorkerThatHungUpBeforeItsRoundDoesNotJoin` shows it.
