import tempfile

import pytest


def pytest_addoption(parser):
    parser.addoption("--control", action="store_true", help="leave out each script's trigger")


@pytest.fixture
def scratch():
    """Unlike `tmp_path`, short enough for the sockets that are made in it."""
    with tempfile.TemporaryDirectory() as folder:
        yield folder
