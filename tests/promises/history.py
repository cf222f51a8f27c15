"""The record of a run: one JSON object for each operation, with monotonic `start` and `end` times."""

import json
import threading
import time


class History:
    def __init__(self, path):
        self.path = path
        self.lock = threading.Lock()

    def record_event(self, kind, **fields):
        now = time.monotonic()
        event = {"kind": kind, "start": now, "end": now, "unix_time": time.time()} | fields
        with self.lock, self.path.open("a") as file:
            file.write(json.dumps(event) + "\n")
        return event


def load_events(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def select_events(events, kind, **fields):
    return [event for event in events if event["kind"] == kind and all(event.get(k) == v for k, v in fields.items())]
