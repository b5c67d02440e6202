"""Flower's fastest mode over real sockets: one gRPC stream for each client, with no TLS and no storage.

    python flower_plain.py CLIENTS ROUNDS SERVER_THREADS

prints the seconds that each round took, as JSON. It runs in Flower's environment: see flower.py.
"""

import gc
import json
import multiprocessing
import os
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from flwr.common import ndarrays_to_parameters
from flwr.compat.client.app import start_client
from flwr.compat.client.numpy_client import NumPyClient
from flwr.server.client_manager import SimpleClientManager
from flwr.server.server import Server
from flwr.server.strategy import FedAvg
from flwr.server.superlink.fleet.grpc_bidi.grpc_server import start_grpc_server

PARAMETERS = 64
DRAW_VALUES = 672
WAIT_S = 120


class IdleClient(NumPyClient):
    """It neither trains nor replays, so all the time is Flower's own."""

    def fit(self, parameters, config):
        return [parameters[0] + 1], 1, {}

    def evaluate(self, parameters, config):
        return 0.0, 1, {"draw": np.ones(DRAW_VALUES, np.float32).tobytes()}


def sum_draws(answers):
    return {"peak": float(sum(np.frombuffer(metrics["draw"], np.float32) for _, metrics in answers).max())}


def host_clients(address, clients, listening):
    listening.wait()
    with ThreadPoolExecutor(clients) as threads:
        for _ in range(clients):
            threads.submit(start_client, server_address=address, client=IdleClient().to_client())


def confine(core):
    """The server has a thread for each client, and is faster the less they interrupt each other."""
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    sys.setswitchinterval(0.1)


def serve(address, clients, threads, listening):
    """What `start_server` does, but for its limit of 1,000 streams."""
    strategy = FedAvg(
        min_fit_clients=clients,
        min_evaluate_clients=clients,
        min_available_clients=clients,
        evaluate_metrics_aggregation_fn=sum_draws,
    )
    server = Server(client_manager=SimpleClientManager(), strategy=strategy)
    server.parameters = ndarrays_to_parameters([np.zeros(PARAMETERS, np.float32)])
    server.set_max_workers(threads)
    listener = start_grpc_server(server.client_manager(), address, max_concurrent_workers=clients + 100)
    listening.set()
    if not server.client_manager().wait_for(clients, WAIT_S):
        sys.exit(f"only {server.client_manager().num_available()} of {clients} clients connected")
    return server, listener


def time_round(server, round, clients):
    began_s = time.monotonic()
    server.parameters, _, (updates, _) = server.fit_round(round, WAIT_S)
    _, metrics, _ = server.evaluate_round(round, WAIT_S)
    if not len(updates) == metrics["peak"] == clients:
        sys.exit(f"round {round} had {len(updates)} updates and {metrics['peak']:.0f} draws")
    return time.monotonic() - began_s


def main(clients, rounds, threads):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    *client_cores, server_core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, client_cores or [server_core])
    fork = multiprocessing.get_context("fork")
    listening = fork.Event()
    gc.disable()  # In the clients too. Or a full collection would be Flower's worst round.
    for share in np.array_split(range(clients), min(clients, max(len(client_cores), 1))):
        fork.Process(target=host_clients, args=(address, len(share), listening), daemon=True).start()
    confine(server_core)
    server, listener = serve(address, clients, threads, listening)
    try:
        time_round(server, 1, clients)  # to warm up
        print(json.dumps([time_round(server, 2 + index, clients) for index in range(rounds)]))
    finally:
        server.disconnect_all_clients(WAIT_S)
        listener.stop(grace=1).wait()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
