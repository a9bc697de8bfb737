"""client.py ROLE NUMBER: one process of the load."""

import os
import traceback

import readers
import steering
import worker
from calls import NUMBER, ROLE, log

ROLES = {
    "declare": worker.declare,
    "worker": lambda: worker.Worker(NUMBER).run(),
    "observer": readers.observe,
    "follower": readers.follow,
    "final": readers.read_final,
    "operator": lambda: steering.Operator().run(),
}

try:
    ROLES[ROLE]()
except Exception:
    log("crash", msg=traceback.format_exc()[-900:])
    os._exit(1)
