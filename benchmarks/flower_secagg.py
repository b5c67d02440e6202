"""One round of Flower's SecAgg+ workflow, with pipes for a network and no client dropping out.

    python flower_secagg.py CLIENTS SHARES

prints the seconds that it took, and how many were the server's alone, as JSON. See flower.py.
"""

import copy
import json
import multiprocessing
import os
import sys
import time
from types import SimpleNamespace

import numpy as np
from flwr.app import Context, RecordDict
from flwr.client.mod import secaggplus_mod
from flwr.clientapp import ClientApp
from flwr.common import ndarrays_to_parameters
from flwr.compat.client.numpy_client import NumPyClient
from flwr.server.compat.legacy_context import LegacyContext
from flwr.server.server_config import ServerConfig
from flwr.server.strategy import FedAvg
from flwr.server.workflow import DefaultWorkflow, SecAggPlusWorkflow
from flwr.server.workflow.constant import MAIN_PARAMS_RECORD
from flwr.supercore.task_identity import TaskIdentity

DRAW_VALUES = 672
MAX_WEIGHT = 1


def draw_of(node_id):
    return np.random.default_rng(node_id).random(DRAW_VALUES, np.float32)


class IdleClient(NumPyClient):
    def __init__(self, node_id):
        self._node_id = node_id

    def fit(self, parameters, config):
        return [draw_of(self._node_id)], MAX_WEIGHT, {}


def new_context(node_id):
    return Context(run_id=1, node_id=node_id, node_config={}, state=RecordDict(), run_config={})


def host_clients(pipe):
    app = ClientApp(lambda context: IdleClient(context.node_id).to_client(), mods=[secaggplus_mod])
    contexts = {}
    while True:
        replies = []
        for message in map(copy.deepcopy, pipe.recv()):  # Messages share content, which clients change.
            node_id = message.metadata.dst_node_id
            replies.append(app(message, contexts.setdefault(node_id, new_context(node_id))))
        pipe.send(replies)


class PipeGrid:
    """As much of Flower's `Grid` as the workflow uses. A SuperLink would add polling and a database."""

    run = SimpleNamespace(run_id=1)

    def __init__(self, clients):
        self.waited_s = 0.0
        self._node_ids, self._pipes = range(2, 2 + clients), []
        for _ in os.sched_getaffinity(0):
            ours, theirs = multiprocessing.Pipe()
            multiprocessing.get_context("fork").Process(
                target=host_clients, args=[theirs], daemon=True
            ).start()
            self._pipes.append(ours)

    def get_node_ids(self):
        return self._node_ids

    def send_and_receive(self, messages, *, timeout=None):
        began_s = time.monotonic()
        for index, pipe in enumerate(self._pipes):
            pipe.send([each for each in messages if each.metadata.dst_node_id % len(self._pipes) == index])
        replies = [reply for pipe in self._pipes for reply in pipe.recv()]
        self.waited_s += time.monotonic() - began_s
        return replies


def main(clients, shares):
    TaskIdentity.task_id = TaskIdentity.run_id = TaskIdentity.node_id = 1
    grid = PipeGrid(clients)
    strategy = FedAvg(
        min_fit_clients=clients,
        min_available_clients=clients,
        fraction_evaluate=0,
        initial_parameters=ndarrays_to_parameters([np.zeros(DRAW_VALUES, np.float32)]),
    )
    context = LegacyContext(new_context(1), ServerConfig(num_rounds=1), strategy)
    # Flower's default of 2**22 steps overflows the sum beyond 1,024 clients.
    steps = 2 ** min(22, 32 - clients.bit_length())
    secagg = SecAggPlusWorkflow(shares, shares // 2 + 1, max_weight=MAX_WEIGHT, quantization_range=steps)
    began_s = time.monotonic()
    DefaultWorkflow(secagg)(grid, context)
    round_s = time.monotonic() - began_s
    (mean,) = context.state.array_records[MAIN_PARAMS_RECORD].to_numpy_ndarrays()
    np.testing.assert_allclose(mean, np.mean([*map(draw_of, grid.get_node_ids())], axis=0), atol=1e-3)
    print(json.dumps({"round_s": round_s, "server_s": round_s - grid.waited_s}))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
