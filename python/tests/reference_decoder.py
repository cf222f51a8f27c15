"""A decoder of crates/codec/README.md, for the methods that a quantized transfer uses. Values are f32 bits."""

import io
import math
import struct
import zlib

import numpy as np

ESCAPE_KEY, LANE_COUNT, WORD_MASK = 8191, 64, 2**32 - 1


def read_number(reader, code):
    return struct.unpack("<" + code, reader.read(struct.calcsize(code)))[0]


def read_codes(reader):
    """Return the key of each (length, code)."""
    entries, key = [], 0
    while key <= ESCAPE_KEY:
        gap, length = divmod(read_number(reader, "B"), 16)
        key += gap + 1 if length else 16 * (gap + 1)
        entries += [(length, key - 1)] if length else []
    keys, code, previous_length = {}, 0, 0
    for length, key in sorted(entries):
        code <<= length - previous_length
        keys[length, code] = key
        code, previous_length = code + 1, length
    return keys


def read_trailing_zeros_value(key, read_bits, _base):
    exponent, zero_count = divmod(key, 32)
    sign = read_bits(1)
    return sign << 31 | exponent << 23 | (0 if zero_count == 23 else (2 * read_bits(22 - zero_count) + 1) << zero_count)


def read_f32_difference(key, read_bits, base):
    if key == 0:
        return base
    length, sign = key // 2 - (base >> 23 & 255), read_bits(1)
    magnitude = (2 + key % 2) << length >> 2 | read_bits(max(0, length - 2))
    return base - magnitude if sign else base + magnitude


def read_level(key, read_bits, _base):
    bit_count = min(max(key // 8 - 1, 0), 20)
    number = (key - 8 * bit_count) << bit_count | read_bits(bit_count)
    return -(number + 1) // 2 if number % 2 else number // 2


def decode_stream(reader, count, read_value, base=None):
    keys = read_codes(reader)
    remainder = [read_number(reader, "I") for _ in range(count % LANE_COUNT)]
    words = np.frombuffer(reader.read(), "<u4").tolist()
    states = [high << 32 | low for low, high in zip(words[-128:-64], words[-64:], strict=True)]
    del words[-128:]

    def read_bits(bit_count):
        states[lane], bits = divmod(states[lane], 1 << bit_count)
        return bits

    values = []
    for start in range(0, count - len(remainder), LANE_COUNT):
        for lane in range(LANE_COUNT):
            length = code = 0
            while (length, code) not in keys:
                length, code = length + 1, 2 * code + read_bits(1)
            key, base_bits = keys[length, code], 0 if base is None else int(base[start + lane])
            values.append(None if key == ESCAPE_KEY else read_value(key, read_bits, base_bits) & WORD_MASK)
        for lane in reversed(range(LANE_COUNT)):
            if states[lane] <= WORD_MASK:
                states[lane] = states[lane] << 32 | words.pop()
        for index in reversed(range(start, start + LANE_COUNT)):
            if values[index] is None:
                values[index] = words.pop()
    assert (words, set(states)) == ([], {2**32})
    return values + remainder


def decode_huffman_levels(reader, count):
    stream_count, levels = count - count % LANE_COUNT if count >= 768 else 0, []
    for _ in range(count - stream_count):
        level = read_number(reader, "b")
        levels.append(read_number(reader, "I") if level == -128 else level & WORD_MASK)
    levels = (decode_stream(reader, stream_count, read_level) if stream_count else []) + levels
    return np.array(levels, np.uint32).view(np.int32)


def decode_plane_levels(reader, block_lengths):
    bits, levels = io.BytesIO(np.unpackbits(np.frombuffer(reader.read(), np.uint8), bitorder="little")), []

    def read_bits(count):
        return np.frombuffer(bits.read(count), bool)

    def read_integer(bit_count):
        return sum(int(bit) << index for index, bit in enumerate(read_bits(bit_count)))

    def read_plane(length):
        if not read_integer(1) or not length:
            return np.zeros(length, bool)
        widths = [64 * math.ceil(length / (64 << index)) for index in range(read_integer(3) + 1)]
        union = np.pad(read_bits(min(length, widths[-1])), (0, 64))
        for width in reversed(widths[1:]):
            first, second = np.zeros(width, bool), union[:width].copy()
            first[second] = read_bits(second.sum())
            second[first] = read_bits(first.sum())
            union = np.concatenate([first, second])
        return union[:length]

    for length in (min(8192, total - start) for total in block_lengths for start in range(0, total, 8192)):
        levels.append(tile := read_plane(length).astype(np.int32))
        indexes = np.flatnonzero(tile)
        negative_indexes = indexes[read_bits(len(indexes))]
        for magnitude in 2, 3:
            tile[indexes := indexes[read_plane(len(indexes))]] = magnitude
        for index in indexes:
            zero_count = next(count for count in range(8) if read_integer(1))
            tile[index] = 2**zero_count + read_integer(zero_count) + 2
        tile[negative_indexes] *= -1
    assert len(bits.read()) < 8
    return np.concatenate(levels)


def decode_levels(reader, count, base, has_planes):
    codes, block_lengths = [], []
    while len(codes) < count:
        length, code = read_number(reader, "H"), read_number(reader, "H")
        codes += length * [code]
        block_lengths += [length] if code not in (0, 0xFFFF) else []
    codes, output = np.array(codes, np.uint32), np.zeros(count, np.uint32)
    is_exact = codes == 0xFFFF
    if is_exact.any():
        output[is_exact] = decode_frame(reader.read(read_number(reader, "I")), None if base is None else base[is_exact])
    has_level = ~is_exact & (codes != 0)
    steps = (codes[has_level] << 16).view(np.float32)
    levels = decode_plane_levels(reader, block_lengths) if has_planes else decode_huffman_levels(reader, len(steps))
    if base is not None:
        quotients = base[has_level].view(np.float32) * (1 / steps)
        levels += np.rint(np.where(abs(quotients) < 2**21, quotients, 0)).astype(np.int32)
    output[has_level] = (levels.astype(np.float32) * steps).view(np.uint32)
    return output


def decode_frame(frame, base=None):
    version, method, count, checksum = struct.unpack_from("<BBII", frame)
    reader = io.BytesIO(frame[10:])
    if method >= 6:
        values = decode_levels(reader, count, base if method in (7, 9) else None, method >= 8)
    elif method == 0:
        values = np.frombuffer(reader.read(), "<u4")
    else:
        read_value = {1: read_trailing_zeros_value, 3: read_f32_difference}[method]
        values = np.array(decode_stream(reader, count, read_value, base), np.uint32)
    assert (version, checksum) == (1, zlib.crc32(frame[:6] + frame[10:] if method >= 6 else values))
    return values
