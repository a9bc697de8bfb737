"""client.py ROLE NUMBER: one process of the load."""

import os
import traceback

import crowd
import readers
import steering
import worker
from calls import NUMBER, ROLE, log

ROLES = {
    "declare": worker.declare,
    "worker": lambda: worker.Worker(NUMBER).run(),
    "crowd": crowd.run,
    "observer": readers.observe,
    "follower": readers.follow,
    "gated": readers.follow_promoted,
    "final": readers.read_final,
    "operator": lambda: steering.Operator().run(),
}

try:
    ROLES[ROLE]()
except Exception:
    log("crash", msg=traceback.format_exc()[-900:])
    os._exit(1)
