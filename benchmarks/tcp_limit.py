"""The network's limit for bulk transfers: plain TCP, with no encryption, hashing or disk.

Run `receive` on every machine, then `send` on several at once. A sender divides its bytes equally among
its routes, as hashing does. On the route `A:PORT,B:PORT`, A forwards to B, as a primary does to its backup.
With `--seconds`, every route sends for that long instead, so fast routes carry more.
"""

import argparse
import contextlib
import os
import socket
import socketserver
import time
from concurrent.futures import ThreadPoolExecutor

from benchmarks.harness import print_record
from recell.rpc.address import split_address

BLOCK_SIZE = 1024**2
HEADER_SIZE = 256


@contextlib.contextmanager
def open_stream(addresses):
    """Yield a function that sends through `addresses`. The exit waits for the last one to receive all."""
    if not addresses:
        yield len
        return
    with socket.create_connection(split_address(addresses[0])) as connection:
        connection.sendall(" ".join(addresses[1:]).ljust(HEADER_SIZE).encode())
        yield connection.sendall
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)


class Receiver(socketserver.BaseRequestHandler):
    def handle(self):
        buffer = memoryview(bytearray(BLOCK_SIZE))
        with open_stream(self.request.recv(HEADER_SIZE, socket.MSG_WAITALL).decode().split()) as send_block:
            while size := self.request.recv_into(buffer):
                send_block(buffer[:size])


def measure_transfer(routes, size_mib, seconds, stream_count):
    block, start = os.urandom(BLOCK_SIZE), time.perf_counter()

    def iterate_share():
        if seconds:
            return iter(lambda: time.perf_counter() < start + seconds, False)
        return iter(range(size_mib // len(routes)))

    def send_blocks(route, share):
        block_count = 0
        with open_stream(route.split(",")) as send_block:
            for _ in share:
                send_block(block)
                block_count += 1
        return block_count

    shares = [iterate_share() for _ in routes]
    with ThreadPoolExecutor(stream_count * len(routes)) as pool:
        block_count = sum(pool.map(send_blocks, routes * stream_count, shares * stream_count))
    return block_count * BLOCK_SIZE / 1e6 / (time.perf_counter() - start)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["receive", "send"])
    parser.add_argument("addresses", metavar="HOST:PORT[,HOST:PORT]", nargs="+")
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--seconds", type=float)
    parser.add_argument("--streams", type=int, default=8, help="Connections per route.")
    options = parser.parse_args()
    if options.role == "receive":
        socketserver.ThreadingTCPServer.request_queue_size = 128
        socketserver.ThreadingTCPServer.allow_reuse_address = True
        socketserver.ThreadingTCPServer(split_address(options.addresses[0]), Receiver).serve_forever()
    else:
        rate = measure_transfer(options.addresses, options.size_mib, options.seconds, options.streams)
        print_record("tcp_limit", mb_per_s=round(rate))


if __name__ == "__main__":
    main()
