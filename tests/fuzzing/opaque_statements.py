"""Statements with objects that a pickle does not restore, and with library state that is hard to observe.

`e` is a generator, `h` a read-only file handle, `k` an object with a lossy pickle, `m` an object with native
state and `q` a database connection. A checkpoint may lack them, so statements copy their state to other
variables or print it.
"""

import re

from recell.notebook.replay.lineage import MAX_CHEAP_DURATION

# The first line of an expensive cell.
DELAY = f"time.sleep({MAX_CHEAP_DURATION})\n"
OPAQUE_NAME = re.compile(r"\b(?:[ehkmq][012]|ledgers|registers|tickets|rounding)\b")

LIBRARY_SOURCES = {
    "ledgers": """
import threading

class Ledger:
    def __init__(self, entries):
        self.entries, self.bonus = entries, 0

    def add_bonus(self, amount):
        self.bonus += amount

    def compute_total(self):
        return sum(self.entries) + self.bonus + get_fee() + sum(hook(1) for hook in _hooks.values())

class PartialLedger(Ledger):
    def __reduce__(self):
        return type(self), (self.entries,)

class CopyingLedger(Ledger):
    def __getstate__(self):
        return {'entries': list(self.entries), 'bonus': self.bonus}

class LockedLedger(PartialLedger):
    def __init__(self, entries):
        super().__init__(entries)
        self.lock, self.factors = threading.Lock(), (factor for factor in range(1, 999))

    def add_bonus(self, amount):
        with self.lock:
            self.bonus += amount * next(self.factors)

def _create_accessors(fee):
    def charge_fee(amount):
        nonlocal fee
        fee += amount
    return charge_fee, lambda: fee

charge_fee, get_fee = _create_accessors(0)
_hooks = {}
default_ledger = PartialLedger([0])

def attach_hook(hook):
    _hooks['total'] = hook
""",
    "registers": """
import ctypes

_libc = ctypes.CDLL(None)
_libc.calloc.restype = ctypes.c_void_p

class Register:
    def __init__(self):
        self._pointer = ctypes.cast(_libc.calloc(1, 8), ctypes.POINTER(ctypes.c_long))

    def __reduce__(self):
        return Register, ()

    def add_value(self, amount):
        self._pointer[0] += amount
        return self._pointer[0]

_address = _libc.calloc(1, 8)

def add_value(amount):
    value = ctypes.c_long.from_address(_address)
    value.value += amount
    return value.value
""",
    "tickets": """
_numbers = (number for number in range(999))

def take_number():
    return next(_numbers)
""",
    "rounding": """
import decimal

_context = decimal.Context(prec=3)

def keep_digits(digit_count):
    _context.prec = digit_count

def get_digit_count():
    return _context.prec
""",
}

PREAMBLE = [
    "import itertools, sqlite3, time\nimport ledgers, registers, rounding, tickets",
    "def count_from(start):\n    while True:\n        yield (start := start + 1)\n"
    "def open_table():\n    connection = sqlite3.connect(':memory:')\n"
    "    connection.execute('create table t as select 1 as x')\n    return connection",
    "e0, e1, e2 = map(count_from, range(3))",
    "h0, h1, h2 = [open(f'data/i{i}.txt', 'rb') for i in range(3)]",
    "k0, k1, k2 = ledgers.PartialLedger([1]), ledgers.CopyingLedger([2]), ledgers.LockedLedger([3])",
    "m0, m1, m2 = [registers.Register() for i in range(3)]",
    "q0, q1, q2 = [open_table() for i in range(3)]",
]

STATEMENTS = [
    "$e = count_from($n)",
    "$e = $e",
    "$e = (x + $n for x in range(999))",
    "$e = (lambda items: (sum(items) for x in range(999)))($l)",
    "$e = map($f, $e)",
    "$e = itertools.cycle([#, $n, #])",
    "e0, e1 = itertools.tee($e)",
    "$n = next($e) % 7",
    "print(next($e), next($e))",
    "$h = open('data/$i.txt', 'rb')",
    "$h = $h",
    "$h.seek(0);",
    "$n = len($h.read())",
    "print($h.read(1), $h.tell())",
    "$k = ledgers.PartialLedger($l)",
    "$k = ledgers.CopyingLedger($l)",
    "$k = ledgers.LockedLedger([$n])",
    "$k = ledgers.default_ledger",
    "$k = $k",
    "$k.add_bonus(#)",
    "$k.entries.append($n)",
    "$l = $k.entries",
    "$n = $k.compute_total() % 11",
    "print($k.compute_total(), ledgers.default_ledger.compute_total())",
    "ledgers.charge_fee(#)",
    "ledgers.attach_hook(lambda x: x + $n)",
    "$m = registers.Register()",
    "$m = $m",
    "$m.add_value($n);",
    "$n = $m.add_value(0) % 7",
    "print($m.add_value(#))",
    "registers.add_value($n);",
    "print(registers.add_value(0))",
    "$n = tickets.take_number() % 7",
    "print(tickets.take_number())",
    "rounding.keep_digits(#)",
    "print(rounding.get_digit_count())",
    "$q = open_table()",
    "$q = $q",
    "$q.execute('insert into t values (?)', [int($n)]);",
    "$n = $q.execute('select sum(x) from t').fetchone()[0] % 7",
    "print($q.execute('select x from t').fetchall())",
]
