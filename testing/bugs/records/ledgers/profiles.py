"""The mixes of what the actors of lab.rs do, and the edits that tighten rules.toml."""

RULED = "lock lock lift lift unlock drive haul rest tick cycle cross ease beat".split()
SHARED = "hoist hoist open pass enter leave arm arm fire fire disarm horn ping pong".split()
STEPS = "send send send send stop timer timer cancel stimer scancel ask spawn retire atomic ordered broadcast spend"
BASE = dict(
    steps=STEPS.split(),
    safety_steps="send stop stimer scancel atomic spend".split(),
    kinds=["run"] * 10 + RULED + SHARED,
    timers=["run"] * 4 + RULED + SHARED,
    members=["run"] * 8 + RULED,
    safeties="stop resume resume halt grant grant revoke".split(),
    keys=["a", "b"],
    withins=[20, 50, 100, 300, 300, 1000, 3000],
    releases=[0, 0, 0, 0, 0, 10, 200],
    afters=[0, 1, 5, 30, 100, 600],
    slacks=[0, 10, 100, 1000],
    spends=[100, 500, 3000],
    pads=[3000, 9000, 70_000, 300_000],
    periods=[10, 25, 50, 100],
    fans=[1, 2, 3, 8],
    unreported=0.4,
    fails=0.02,
    deadlined=0.3,
    reacts=0.1,
    interrupted=0.0005,
    padded=0.005,
    really=0.03,
    few=["crane/0", "crane/1", "planner/1"],
)
TIGHTER = [
    ('within = "400ms"', 'within = "250ms"'),
    ("at_most = 2", "at_most = 1"),
    ('at_least = "60ms"', 'at_least = "120ms"'),
    ('at_least = "80ms"', 'at_least = "160ms"'),
    ('open_for = "40ms"', 'open_for = "25ms"'),
    ('key = "key", within = "100ms"', 'key = "key", within = "70ms"'),
    ('within = "300ms", cancelled_by', 'within = "200ms", cancelled_by'),
    ('message = "haul"', 'message = ["haul", "ease"]'),
    ('message = "fire"', 'message = ["fire", "cycle"]'),
    ('message = "horn", after = "horn"', 'message = "horn", after = ["horn", "disarm"]'),
    ('revoked_by = "disarm"', 'revoked_by = ["disarm", "leave"]'),
    ('after = ["tick", "halt"]', 'after = ["tick", "halt", "stop"]'),
    ('after = ["stop", "unlock"]', 'after = ["stop", "unlock", "halt"]'),
    ('after = "ping"', 'after = ["ping", "horn"]'),
]
PLAIN = dict(kinds=["run"] * 30 + ["slow"], timers=["run"], members=["run"] * 30 + ["slow"])
PROFILES = dict(
    all={},
    large=dict(steps=(STEPS + " grow many").split(), padded=0.04),
    wide=dict(PLAIN, steps=(STEPS + " " + STEPS + " wide many").split(), withins=[300, 1000, 3000]),
    order=dict(
        PLAIN, steps=["send"] * 12 + ["stop", "atomic", "spend"], padded=0.02, withins=[30, 300, 3000, 15000]
    ),
    timers=dict(
        steps="timer timer timer cancel stimer scancel send stop spend grow atomic".split(),
        timers=["hoist", "hoist", "lock", "lift", "arm", "fire", "enter", "leave"],
        kinds=["run", "run", "hoist", "lock", "lift"],
        keys=["a"],
    ),
    shared=dict(
        kinds=SHARED + ["run"], timers=SHARED, steps="send send send timer cancel spawn retire".split()
    ),
    local=dict(
        kinds=RULED,
        timers=RULED,
        members=RULED,
        steps="send send send stop stop stimer timer atomic spend grow".split(),
        withins=[30, 100, 300],
    ),
    crossed=dict(
        kinds="hoist hoist hoist fire arm arm lift lock enter leave haul rest grant".split()[:-1],
        timers="hoist hoist fire arm lift lock enter leave haul".split(),
        steps="send send send stop timer timer cancel stimer spawn retire grow".split(),
        withins=[100, 300, 1000],
    ),
    bursts=dict(
        PLAIN,
        steps="send send send send burst timer atomic ask".split(),
        kinds=["run"],
        withins=[300, 3000, 3000, 9000],
        releases=[0] * 40 + [700],
        bursts=[600, 3000, 9000],
        padded=0.0005,
        fails=0.0003,
        reacts=0.001,
        really=0.05,
    ),
    queues=dict(
        steps="send send send burst timer".split(),
        kinds=SHARED,
        timers=SHARED,
        withins=[300, 1500],
        bursts=[600, 1500],
        fails=0.003,
        reacts=0.001,
    ),
    restarts=dict(
        kinds="haul haul haul haul lift drive lock lock rest rest unlock run run".split(),
        timers="rest lock unlock run".split(),
        members="rest lock unlock haul".split(),
        steps="send stop timer timer stimer atomic ordered spend".split(),
        afters=[0, 5, 30, 100, 600, 1500],
    ),
    # Nearly all messages are small, unreported and free of rules, and a few of every other sort fall among them.
    streams=dict(
        steps="pulse pulse pulse pulse send send timer cancel ask stop".split(),
        kinds=["run"] * 400 + "lock lift tick haul arm fire".split(),
        timers=["run"],
        members=["run"],
        withins=[50, 100, 300, 1000, 1000, 9000],
        releases=[0] * 200 + [10, 200],
        unreported=0.97,
        interrupted=0.004,
        padded=0.002,
        fails=0.002,
        reacts=0.01,
    ),
    # Only plain messages, which outlast any fault: every one that leaves must arrive.
    plain=dict(
        steps=["pulse"],
        safety_steps=["spend"],
        kinds=["run"],
        members=["run"],
        withins=[15000],
        releases=[0],
        unreported=1,
        interrupted=0,
        padded=0,
        fails=0,
        reacts=0,
    ),
    # States are large, so that a copy takes long enough to be interrupted.
    heavy=dict(
        PLAIN, steps="send send send send timer atomic stop ask grow".split(), pads=[300_000], padded=0
    ),
    # With the fault `rest`, nodes fall asleep with timers, releases and deadlines ahead.
    rests=dict(
        steps="send send stop timer timer stimer ask atomic".split(),
        afters=[0, 30, 15000],
        releases=[0] * 12 + [15000],
        withins=[100, 300, 300, 300],
        slacks=[0, 10, 100],
    ),
    lives=dict(PLAIN, steps="send send spawn spawn retire atomic ordered ask stop timer grow".split()),
)
