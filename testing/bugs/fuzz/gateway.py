"""A slow gateway, in Python or on the C library, that prints what `watch` would: `gateway.py python|c ENDPOINT KEY SEED`.

Each line has the times between which it was taken. Now and then it attaches again.
"""

import ctypes
import json
import random
import sys
import time

HOW, ENDPOINT, KEY, SEED = sys.argv[1:5]
rng = random.Random(SEED)


class InPython:
    def __init__(self):
        import tidegate

        self.module, self.client = tidegate, tidegate.connect("cluster.toml", KEY)

    def attach(self, drops):
        if drops:
            self.endpoint.leave()
        self.endpoint = self.client.attach(ENDPOINT)

    def next(self):
        try:
            it = self.endpoint.next(timeout_ms=5)
        except TimeoutError:
            return None
        if isinstance(it, self.module.Command):
            return dict(event="command", message=it.message)
        if isinstance(it, self.module.GoSafe):
            return dict(event="go_safe", stands_for=it.stands_for and dict(message=it.stands_for.message))
        return dict(event="trip")


class Signal(ctypes.Structure):
    _fields_ = [("type", ctypes.c_int), ("is_safety", ctypes.c_bool)]
    _fields_ += [(name, ctypes.c_char_p) for name in ("sender", "kind", "json")]
    _fields_ += [("expires_us", ctypes.c_int64), ("age_us", ctypes.c_int64)]


class InC:
    def __init__(self):
        self.c, self.client, self.endpoint = ctypes.CDLL(sys.argv[5]), ctypes.c_uint64(), ctypes.c_uint64()
        if self.c.tidegate_connect(b"cluster.toml", KEY.encode(), ctypes.byref(self.client)):
            sys.exit(1)

    def attach(self, drops):
        if drops:
            self.c.tidegate_detach(self.endpoint)
        long = ctypes.c_int64(600_000_000)
        if self.c.tidegate_attach(self.client, ENDPOINT.encode(), long, long, ctypes.byref(self.endpoint)):
            sys.exit(1)

    def next(self):
        it = Signal()
        status = self.c.tidegate_next(self.endpoint, ctypes.c_int64(5000), ctypes.byref(it))
        if it.type == 4:
            return None
        if status:
            sys.exit(1)
        said = dict(message=json.loads(it.json)) if it.json else None
        if it.type == 3:
            return dict(event="command", **said)
        return dict(event="trip") if it.type == 1 else dict(event="go_safe", stands_for=said)


machine = InC() if HOW == "c" else InPython()
machine.attach(False)
print(json.dumps(dict(event="attached")), flush=True)
while True:
    asked = time.monotonic()
    if said := machine.next():
        print(json.dumps(dict(said, asked=asked, got=time.monotonic())), flush=True)
    dice = rng.random()
    if dice < 0.02:
        time.sleep(rng.choice([0.02, 0.1, 0.4]))
    elif dice < 0.0207:
        print(json.dumps(dict(event="leaving")), flush=True)
        machine.attach(rng.random() < 0.5)
        print(json.dumps(dict(event="attached")), flush=True)
