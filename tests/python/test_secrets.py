"""An authority serves one secret only."""

import subprocess
import sys
from pathlib import Path

import pytest


def run(*words):
    command = [Path(sys.executable).with_name("paceline"), *words]
    return subprocess.run(command, capture_output=True, text=True)


def authorities():
    return {Path("job", folder, "ca.pem").read_text() for folder in ("tls", "etcd-tls")}


def hand_out():
    return run("credentials", "host", "--host", "--job", "job")


@pytest.fixture(autouse=True)
def job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("hosts").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n")
    assert run("init", "--job", "job", "--hosts", "hosts").returncode == 0
    assert hand_out().returncode == 0


def test_a_renewal_keeps_the_authorities():
    before = authorities()
    assert run("certs", "--job", "job").returncode == 0
    assert authorities() == before


def test_a_new_secret_is_not_handed_out_with_the_old_authorities():
    before = authorities()
    Path("job/secret").write_text("ab" * 32)
    Path("host/secret").write_text("ab" * 32)
    for refused in (
        hand_out(),
        run("credentials", "workers", "--job", "job"),
        run("host", "--job", "host", "--name", "none"),
    ):
        assert refused.returncode != 0
        assert "the secret has been replaced" in refused.stderr
    assert run("certs", "--job", "job").returncode == 0
    assert not authorities() & before
    assert hand_out().returncode == 0


def test_authorities_of_an_earlier_release_are_tied_before_a_host_gets_them():
    before = authorities()
    for tie in Path("job").glob("*/secret.v1"):
        tie.unlink()
    assert "run `paceline certs` first" in hand_out().stderr
    assert "replace the secret once more" in run("certs", "--job", "job").stdout
    assert authorities() == before
    assert hand_out().returncode == 0
