"""Stores runs that are to be resumed. Run it with the Python of release 0.8.0:

python tests/formats/record_resumes.py tests/formats/resumes-0.8.0.tar.xz
python tests/formats/record_resumes.py tests/formats/days-0.8.0.tar.xz
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

BUGS = Path(__file__).absolute().parents[1] / "bugs"
RESUMES = "upgrade_resumes_with_0_8_0s_mistakes.py"
RUNS = {
    "resumes": [[RESUMES], [RESUMES, "--own"], [RESUMES, "--repeatable"]],
    "days": [["upgrade_discards_the_days_clamp.py"], ["upgrade_drops_a_new_clip_norm.py"]],
}

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        environment = os.environ | {"PYTHONPATH": str(BUGS / "support"), "RECORD_INTO": scratch}
        for script, *variant in RUNS[Path(sys.argv[1]).name.partition("-")[0]]:
            command = [sys.executable, BUGS / "32-edits" / script, *variant]
            subprocess.run(command, env=environment, check=True)
        anonymous = "--sort=name", "--numeric-owner", "--owner=0", "--group=0"
        packing = "-I", "xz -9", "-cf", sys.argv[1], "-C", scratch, "."
        subprocess.run(["tar", *anonymous, *packing], check=True)
