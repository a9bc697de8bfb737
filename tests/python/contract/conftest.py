from contextlib import ExitStack

import pytest
from programs import cluster

from contract.launches import Job


@pytest.fixture(scope="session")
def etcd():
    with cluster.etcd() as endpoint:
        yield endpoint


@pytest.fixture(params=["lockstep", "auto"])
def new_job(request, etcd):
    """Takes the job's settings."""
    with ExitStack() as stack:

        def start(**settings):
            job = Job(stack.enter_context(cluster.job(etcd, request.param, **settings)))
            stack.callback(job.kill_launches)
            return job

        yield start


@pytest.fixture
def job(new_job):
    return new_job()
