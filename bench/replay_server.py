#!/usr/bin/env python3
"""Answers like a local PostgreSQL server, but from memory once it has seen the same requests.

A benchmark against it measures the client and the kernel alone. The server must trust the client,
and the client must use neither TLS nor COPY FROM.

Usage: replay_server.py PORT POSTGRESQL_PORT
"""

import io
import socket
import sys
import threading

HOST = "127.0.0.1"

responses_by_history: dict[bytes, bytes] = {}


def read_messages(stream: io.BufferedReader, last_types: bytes) -> bytes:
    """Returns the messages up to one of last_types, or nothing at the end of the stream."""
    messages = bytearray()
    while header := stream.read(5):
        messages += header + stream.read(int.from_bytes(header[1:]) - 4)
        if header[0] in last_types:
            return bytes(messages)
    return b""


def serve_client(client: socket.socket, postgresql_port: int) -> None:
    with client, client.makefile("rb") as requests, socket.socket() as server:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        responses = server.makefile("rb")
        length = requests.read(4)
        request = length + requests.read(int.from_bytes(length) - 4)
        history, unsent_requests, is_connected = b"", [], False
        while request:
            history += request
            unsent_requests.append(request)
            if history not in responses_by_history:
                if not is_connected:
                    server.connect((HOST, postgresql_port))
                    is_connected = True
                while unsent_requests:
                    server.sendall(unsent_requests.pop(0))
                    response = read_messages(responses, b"Z")
                responses_by_history[history] = response
            client.sendall(responses_by_history[history])
            request = read_messages(requests, b"SQ")


def main() -> None:
    port, postgresql_port = map(int, sys.argv[1:])
    with socket.create_server((HOST, port)) as listener:
        while True:
            arguments = (listener.accept()[0], postgresql_port)
            threading.Thread(target=serve_client, args=arguments, daemon=True).start()


if __name__ == "__main__":
    main()
