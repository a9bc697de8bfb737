"""scikit-build-core's backend, followed by auditwheel.

That copies the libraries that the programs load into the wheel, under names that clash with no
other package's, and gives the wheel the oldest manylinux tag that it fits.
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from scikit_build_core import build
from scikit_build_core.build import *  # noqa: F403


def build_wheel(
    wheel_directory: str,
    config_settings: dict[str, Any] | None = None,
    metadata_directory: str | None = None,
) -> str:
    with tempfile.TemporaryDirectory() as scratch:
        built = Path(scratch, build.build_wheel(scratch, config_settings, metadata_directory))
        repaired = Path(scratch, "repaired")
        command = [sys.executable, "-m", "auditwheel", "repair", "--wheel-dir", repaired, built]
        subprocess.run(command, check=True)
        (wheel,) = repaired.iterdir()
        shutil.move(wheel, Path(wheel_directory, wheel.name))
        return wheel.name
