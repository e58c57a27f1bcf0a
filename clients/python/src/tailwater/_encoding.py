"""Encoders from a producer's values to bytes."""

import codecs
import json
from typing import Protocol, TypeVar

from ._protocol import MAX_APPEND_BYTES

T_contra = TypeVar("T_contra", contravariant=True)

REPLACEMENT_BYTES = "\ufffd".encode()
JSON_ENCODER = json.JSONEncoder(ensure_ascii=False, allow_nan=False, separators=(",", ":"))


class Encoder(Protocol[T_contra]):
    def encode_value(self, value: T_contra) -> bytes:
        """Returns the body of an append. Leaves the encoder unchanged if it raises."""

    def take_remainder(self) -> bytes:
        """Returns the bytes that follow the last value."""

    def merge_value(self, body: bytearray, data: bytes) -> None:
        """Extends `body` by the encoded value `data`."""


class TextEncoder:
    """Joins a surrogate pair that is split across values. An unpaired surrogate becomes U+FFFD."""

    def __init__(self) -> None:
        self._high_surrogate = b""

    def encode_value(self, value: str | bytes) -> bytes:
        if isinstance(value, str) and not self._high_surrogate:
            try:
                return check_length(value.encode())
            except UnicodeEncodeError:
                pass
        if isinstance(value, str):
            code_units = self._high_surrogate + value.encode("utf-16-le", "surrogatepass")
            text, decoded_length = codecs.utf_16_le_decode(code_units, "replace", False)
            data, remainder = text.encode(), code_units[decoded_length:]
        elif data := memoryview(value).tobytes():
            data, remainder = (REPLACEMENT_BYTES if self._high_surrogate else b"") + data, b""
        else:
            return b""
        check_length(data)
        self._high_surrogate = remainder
        return data

    def take_remainder(self) -> bytes:
        high_surrogate, self._high_surrogate = self._high_surrogate, b""
        return REPLACEMENT_BYTES if high_surrogate else b""

    def merge_value(self, body: bytearray, data: bytes) -> None:
        body += data


class MessageEncoder:
    """Encodes each value as an array of one message."""

    def encode_value(self, value: object) -> bytes:
        # For a surrogate, `backslashreplace` writes a JSON escape.
        return check_length(f"[{JSON_ENCODER.encode(value)}]".encode(errors="backslashreplace"))

    def take_remainder(self) -> bytes:
        return b""

    def merge_value(self, body: bytearray, data: bytes) -> None:
        body[-1:] = b"," + data[1:]


def check_length(data: bytes) -> bytes:
    if len(data) > MAX_APPEND_BYTES:
        raise ValueError(f"value has {len(data)} bytes, but must have fewer than {MAX_APPEND_BYTES + 1}")
    return data
