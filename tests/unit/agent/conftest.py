import pytest

from duotrain.agent.store import StatementStore
from duotrain.config.consortium import Address
from support.agent_harness import ALPHA, AgentConsortium


@pytest.fixture
def files(tmp_path):
    return AgentConsortium(tmp_path, [Address("127.0.0.1", 7400 + index) for index in range(8)])


@pytest.fixture
def store(files):
    store = StatementStore(files.directory, ALPHA)
    store.synchronized_servers |= {"north", "south"}
    return store
