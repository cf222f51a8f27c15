"""Usage: summarize_heap.py BINARY DIRECTORY. Groups the largest node's profile from heap-profile.patch by call site."""

import bisect
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

GENERIC_FRAME = re.compile(r"^<?(alloc|core|std|__rust|hashbrown|bytes|moefed::(heap_profile|allocator))|^\?")


def main() -> None:
    listing = subprocess.run(["nm", "-nC", "--defined-only", sys.argv[1]], check=True, capture_output=True, text=True)
    symbols = [line.split(" ", 2) for line in listing.stdout.splitlines()]
    starts = [int(start, 16) for start, _, _ in symbols]
    path = max(Path(sys.argv[2]).glob("*.heap"), key=lambda path: int(path.read_text().split(" ", 1)[0]))
    header, *rows = path.read_text().splitlines()
    print("MB resident, used in the glibc heap, free in it:", [int(value) // 10**6 for value in header.split()])
    sizes: Counter[str] = Counter()
    counts: Counter[str] = Counter()
    for is_small, size_bytes, count, *stack in map(str.split, rows):
        addresses = [address for address in (int(text, 16) for text in stack) if address < starts[-1]]
        frames = [symbols[bisect.bisect(starts, address) - 1][2] for address in addresses]
        frames = [re.sub(r"::\{\{closure\}\}", "", frame)[:70] for frame in frames if not GENERIC_FRAME.search(frame)]
        name = ("small " if is_small == "true" else "large ") + " < ".join(frames[:2])
        sizes[name] += int(size_bytes)
        counts[name] += int(count)
    print("MB in small blocks:", sum(size for name, size in sizes.items() if name.startswith("small")) // 10**6)
    for name, size in sizes.most_common(32):
        print(f"{size / 1e6:7.1f} MB {counts[name]:7} {name}")


if __name__ == "__main__":
    main()
