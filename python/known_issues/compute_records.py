"""The test-only record of docs/record-format.md, which has a known replay cost."""

import struct

COMPUTE_OPCODE = 7
ROUNDS_PER_MICROSECOND = 210


def encode_compute_record(block: int, redo_micros: int, data: bytes = b"") -> bytes:
    """Encode a record for `block` of file 1."""
    round_count = redo_micros * ROUNDS_PER_MICROSECOND
    return struct.pack("<HQQIBI", 27 + len(data), 1, 0, block, COMPUTE_OPCODE, round_count) + data
