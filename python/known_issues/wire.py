"""The parts of docs/protocol.md that a test needs to send raw frames to a page server."""

import socket
import struct
import uuid

from local_cluster import TIMEOUT_SECONDS, Cluster

ARCHIVE_READER_ENDPOINT = 5
ERROR_KIND, CONTROL_KIND, CONTROL_REPLY_KIND, GET_PAGES_KIND, PAGE_KIND = 1, 2, 3, 6, 7
HEADER = struct.Struct("<IIQHH")


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def encode_frame(kind: int, body: bytes) -> bytes:
    content = HEADER.pack(0, len(body), 1, kind, 0xFFFF)[4:] + body
    return struct.pack("<I", compute_crc32c(content)) + content


def receive_frame_kind(connection: socket.socket) -> int | None:
    """Consume one frame and return its kind, or None if the server has closed `connection`."""

    def receive_bytes(byte_count: int) -> bytes:
        data = b""
        while len(data) < byte_count and (chunk := connection.recv(byte_count - len(data))):
            data += chunk
        return data

    if not (header := receive_bytes(HEADER.size)):
        return None
    _, body_length, _, kind, _ = HEADER.unpack(header)
    receive_bytes(body_length)
    return int(kind)


def connect_to_archive_reader(cluster: Cluster) -> socket.socket:
    """Connect to the archive reader of worker 0 of page server 0."""
    host, port = cluster.servers[0].address.split(":")
    connection = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
    fields = struct.pack("<4HI", 1, 1, ARCHIVE_READER_ENDPOINT, 0, 0)
    connection.sendall(b"SURGEPAG" + fields + uuid.UUID(cluster.id).bytes)
    assert receive_frame_kind(connection) == CONTROL_REPLY_KIND
    return connection
