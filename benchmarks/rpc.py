"""Measures the RPC transport between two processes, with and without encryption."""

import asyncio
import json
import multiprocessing
import os
import time
from multiprocessing.connection import Connection as Pipe

import uvloop

from recell.cluster.credentials import create_authority
from recell.rpc import connection as connection_module
from recell.rpc.credential import Credential
from recell.rpc.method import Method
from recell.rpc.pool import ConnectionPool
from recell.rpc.server import Server

GET_SUFFIX = Method("get_suffix", memoryview, bytes)
DURATION = 1.0
REPEAT_COUNT = 3


def run_server(credential: Credential, pipe: Pipe) -> None:
    async def serve_forever() -> None:
        server = Server(credential)
        server.register(GET_SUFFIX, lambda request, peer: bytes(request[-8:]))
        pipe.send(await server.start("127.0.0.1:0"))
        await asyncio.Event().wait()

    uvloop.run(serve_forever())


async def measure_call_rate(pool: ConnectionPool, address: str, size: int, concurrency: int) -> float:
    async def count_calls(payload: bytes) -> int:
        call_count = 0
        while time.perf_counter() < start_time + DURATION:
            assert await connection.call(GET_SUFFIX, memoryview(payload)) == payload[-8:]
            call_count += 1
        return call_count

    connection = await pool.get(address)
    payloads = [os.urandom(size) for _ in range(concurrency)]
    start_time = time.perf_counter()
    return sum(await asyncio.gather(*map(count_calls, payloads))) / (time.perf_counter() - start_time)


async def measure_transport(credential: Credential, address: str) -> dict[str, float]:
    pool = ConnectionPool(credential)
    start_time = time.perf_counter()
    result = {
        "encrypted": (await pool.get(address)).is_encrypted,
        "connect_ms": round(1e3 * (time.perf_counter() - start_time), 1),
        "serial_calls_per_s": round(await measure_call_rate(pool, address, 32, 1)),
        "pipelined_calls_per_s": round(await measure_call_rate(pool, address, 32, 64)),
        "bulk_mib_per_s": round(4 * await measure_call_rate(pool, address, 4 << 20, 4)),
    }
    pool.close()
    return result


def main() -> None:
    credential = create_authority("benchmark").issue_credential("store-0", "store")
    receiver, sender = multiprocessing.Pipe()
    multiprocessing.get_context("spawn").Process(
        target=run_server, args=(credential, sender), daemon=True
    ).start()
    address = receiver.recv()
    for compute_binding in [connection_module.compute_binding, lambda *endpoints: None] * REPEAT_COUNT:
        connection_module.compute_binding = compute_binding
        print(json.dumps(uvloop.run(measure_transport(credential, address))), flush=True)


if __name__ == "__main__":
    main()
