"""python tests/python/programs --help, or python tests/python/programs mutants --help"""

import atexit
import gc
import os
import sys
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = "1"
sys.path.insert(0, str(Path(__file__).parents[1]))

import torch._dynamo  # noqa: F401  Making an optimizer imports it, which takes each worker a second.

gc.freeze()  # Or each forked process would copy PyTorch's objects, by collecting among them.
atexit.register(gc.unfreeze)  # Some extensions complain of what is never freed.

if sys.argv[1:2] == ["mutants"]:
    from programs import mutation

    sys.exit(mutation.main(sys.argv[2:]))
else:
    from programs import command

    sys.exit(command.main(sys.argv[1:]))
