"""Generates notebooks, their input files and edits. Every statement keeps each variable's type."""

import random
import re

from tests.fuzzing import (
    bundles,
    external_statements,
    indirect_statements,
    library_statements,
    opaque_statements,
)
from tests.fuzzing.opaque_statements import DELAY

# A placeholder such as `$n` becomes one of n0, n1 and n2. `#` becomes a small integer.
# The `b` arrays are large enough to be saved while later cells run.
PREAMBLE = [
    "import collections, copy, dataclasses, functools, glob, os, pathlib, random, subprocess\n"
    "import numpy as np, pandas as pd, helpers, recell\nrandom.seed(1); np.random.seed(1)",
    "n0, n1, n2 = 1, 2, 3\nl0, l1, l2 = [1], [2, 3], [4]\nd0, d1, d2 = {'k': [0]}, {'k': l1}, {'k': [5], 'j': [6]}",
    "a0, a1, a2 = np.arange(6), np.ones(6, int), np.arange(6) * 2\ng0, g1, g2 = map(np.random.default_rng, range(3))\nb0 = b1 = b2 = (0,)",
    "p0, p1, p2 = [pd.DataFrame({'x': [1, 4, 7 + i]}) for i in range(3)]",
    "def f0(x): return x + 1\ndef f1(x): return x + n0\nf2 = lambda x: x * 2",
    "class Box:\n    scale = 1\n    def __init__(self, items): self.items = items\n"
    "    def total(self): return sum(self.items) * self.scale\no0, o1, o2 = Box([1]), Box(l2), Box([2])",
    "@recell.task\ndef work(x): return x + 1\nr0, r1, r2 = [work.map([i, i + 1]) for i in range(3)]",
]

STATEMENTS = [
    "$n = #",
    "$n = ($n + $n) % 7",
    "$n += 1",
    "$n = sum($l) % 11",
    "$n = int($a.sum()) % 13",
    "$n = $f($n) % 17",
    "$n = eval('$n + #')",
    "$n = globals().get('extra', #)",
    "extra = #",
    "globals().pop('extra', 0);",
    "try:\n    print(extra)\n    del extra\nexcept NameError:\n    print('unbound')",
    "if $n % 2:\n    $n = #",
    "for index in range($n % 3):\n    $l.append(index)",
    "exec('$n = #')",
    "class Settings:\n    limit = $n\nprint(Settings.limit)",
    "def update_global():\n    global n1\n    n1 = $n + #\nupdate_global()",
    "$l = [#, $n]",
    "$l = $l",
    "$l = list($l)",
    "$l.append(#)",
    "$l.sort(reverse=True)",
    "$l = [(x + $n) % 9 for x in $l]",
    "$d['k'] = $l",
    "$d['k'].append($n)",
    "$l = $d['k']",
    "$d = dict(reversed($d.items()))",
    "$d = copy.deepcopy($d)",
    "d0 = collections.defaultdict(list, $d); d0['m#'].append(1)",
    "$a = np.arange(6) + $n",
    "$a = $a[::-1]",
    "$a = $a.copy()",
    "$a[# % 6] = $n",
    "$a += 1",
    "np.add($a, #, out=$a);",
    "$b = np.arange(600_000) + $n",
    "$b = np.full(600_000, int(pathlib.Path('data/$i.txt').read_text()) + int(os.getenv('FUZZ_MODE', 0)))",
    "$n = int($b[-1]) % 7",
    "$p = pd.DataFrame({'x': $a})",
    "$p.loc[0, 'x'] = $n",
    "$p = $p",
    "$p = $p[['x']]",
    "$b = $p['x'].values[::-1]",
    "$p = $p.assign(y=#)",
    "$n = len($p.query('x > @$n'))",
    "def $f(x): return x + $n + #",
    "def $f(x, base=$n): return x + base",
    "$f = lambda x: x + len($l)",
    "$f = (lambda items: lambda x: x + sum(items))($l)",
    "$f = functools.partial(max, $n)",
    "$f = helpers.shift",
    "$f = $f",
    "$o = Box($l)",
    "$o.items.append(#)",
    "$o.scale = #",
    "Box.scale = #",
    "$n = $o.total() % 19",
    "@dataclasses.dataclass\nclass Box:\n    items: list\n    scale = 1\n    def total(self): return len(self.items) + $n",
    "print(isinstance($o, Box), $l is $d['k'], np.shares_memory($a, $a))",
    "$n = random.randrange(9)",
    "random.seed(#)",
    "$n = int(np.random.randint(9))",
    "$n = int($g.integers(9))",
    "$g = np.random.default_rng(#)",
    "np.set_printoptions(precision=#)",
    "print($a / 7)",
    "os.environ['FUZZ_MODE'] = '#'",
    "$n = int(os.environ.get('FUZZ_MODE', 0))",
    "$n = helpers.shift($n) % 23",
    "helpers.CONFIG['offset'] = #",
    "$n = helpers.LIMIT",
    "$n = int(pathlib.Path('data/$i.txt').read_text())",
    "$n = int(np.loadtxt('data/$i.txt'))",
    "$n = int(subprocess.check_output(['cat', 'data/$i.txt']))",
    "$n = len(glob.glob('data/*.txt')) + os.path.exists('data/optional.txt')",
    "pathlib.Path('output/$i.txt').write_text(str($n));",
    "pathlib.Path('output/shared.txt').write_text(str($l))\nprint(pathlib.Path('output/shared.txt').read_text())",
    "@recell.task\ndef work(x): return (x + $n + #) % 5",
    "@recell.task\ndef work(x): return $f(x) % 5 + int($a[0])",
    "@recell.task\ndef work(x): return helpers.shift(x) + $o.total()",
    "@recell.task\ndef work(x): return int(open(f'data/i{x % 3}.txt').read()) + int(os.getenv('FUZZ_MODE', 0))",
    "$r = work.map($l[:3])",
    "$r = work.map($r)",
    "$l = $r.result()",
    "$n = work.submit($r[0]).result() % 29",
    "print($n, $l, dict($d))",
    "print($f(1), $o.total(), $p['x'].sum())",
]

EXPENSIVE_FRACTION = 0.25
HELPERS_TEMPLATE = "LIMIT = #\nCONFIG = {'offset': #}\n\ndef shift(x):\n    return x + CONFIG['offset'] + #\n"


class Program:
    """`files` maps relative paths to text, or to None for an absent file. Odd seeds also use libraries.

    A program that `is_opaque` also has the statements of opaque_statements.py, and expensive cells.
    One that `is_indirect` has those of indirect_statements.py, and one that `is_external` those of
    external_statements.py, whose server sends `responses`. One that `is_exported` reads every input file.
    """

    def __init__(self, seed, is_opaque=False, is_indirect=False, is_external=False, is_exported=False):
        self._is_opaque, self._is_indirect, self.is_external = is_opaque, is_indirect, is_external
        self._random = random.Random(seed)
        self.preamble, self._statements, self._suffixes = PREAMBLE, STATEMENTS, ["txt"]
        if seed % 2:
            self.preamble = PREAMBLE + library_statements.PREAMBLE
            self._statements = STATEMENTS + 3 * library_statements.STATEMENTS
            self._suffixes = ["txt", "nc"]
        if is_indirect:
            self.preamble = self.preamble + indirect_statements.PREAMBLE
            statements = (
                indirect_statements.STATEMENTS + 3 * (seed % 2) * indirect_statements.LIBRARY_STATEMENTS
            )
            self._statements = self._statements + len(self._statements) // len(statements) * statements
        if is_external:
            self.preamble = self.preamble + external_statements.PREAMBLE
            repeat_count = len(self._statements) // len(external_statements.STATEMENTS)
            self._statements = self._statements + repeat_count * external_statements.STATEMENTS
        if is_exported:
            self.preamble = self.preamble + bundles.PREAMBLE
        if is_opaque:
            imports, *cells = opaque_statements.PREAMBLE
            self.preamble = [*self.preamble, imports, *map(self._choose_cost, cells)]
            repeat_count = len(self._statements) // len(opaque_statements.STATEMENTS)
            self._statements = self._statements + repeat_count * opaque_statements.STATEMENTS
        self._body = [self._generate_cell() for _ in range(self._random.randint(6, 12))]
        self._earlier_bodies = []
        self.files = {
            f"data/i{index}.{suffix}": str(index) for index in range(3) for suffix in self._suffixes
        }
        self.files["helpers.py"] = self._fill_template(HELPERS_TEMPLATE)
        self.files |= indirect_statements.FILES if is_indirect else {}
        self.environment = {}
        self.responses = dict(external_statements.RESPONSES)

    @property
    def cells(self):
        return self.preamble + self._body

    def apply_edit(self, can_edit_inputs=True):
        """Make one random edit and return its kind. Files in data/ change only if `can_edit_inputs`."""
        body, choose = self._body, self._random.choice
        self._earlier_bodies.append(list(body))
        index = self._random.randrange(len(body))
        kind = choose(
            "replace replace insert insert remove move constant comment revert file module variable".split()
            + ["cost"] * self._is_opaque
            + ["file", "link", "variable"] * self._is_indirect
            + ["response", "response", "status", "variable"] * self.is_external
        )
        if kind == "file" and not can_edit_inputs:
            kind = "insert"
        # An error status lasts for one run.
        self.responses |= {
            path: external_statements.RESPONSES[path]
            for path, response in self.responses.items()
            if isinstance(response, int)
        }
        if kind == "replace":
            body[index] = self._generate_cell()
        elif kind == "insert":
            body.insert(index, choose([self._generate_cell(), self._generate_cell(), choose(body)]))
        elif kind == "remove" and len(body) > 1:
            del body[index]
        elif kind == "move":
            body.insert(self._random.randrange(len(body)), body.pop(index))
        elif kind == "constant":
            body[index] = re.sub(r"(?<=[=+] )\d\b", self._fill_template("#"), body[index], count=1)
        elif kind in ("comment", "cost") and body[index].startswith("%%"):
            body[index] += "\n# note"
        elif kind == "comment":
            body[index] = "# note\n\n" + body[index]
        elif kind == "cost":
            body[index] = body[index].replace(DELAY, "") if DELAY in body[index] else DELAY + body[index]
        elif kind == "revert":
            body[:] = choose(self._earlier_bodies)
        elif kind == "file":
            self.files[self._fill_template(f"data/$i.{choose(self._suffixes)}")] = self._fill_template("#")
            self.files["data/optional.txt"] = choose([None, "1"])
        elif kind in ("response", "status"):
            for path in self._random.sample(sorted(self.responses), 4):
                self.responses[path] = choose("12345678" if kind == "response" else [503, 503, 404])
        elif kind == "link":
            self.files[indirect_statements.LINK_PATH] = choose("012")
        elif kind == "module":
            position = choose(list(re.finditer(r"\d", source := self.files["helpers.py"]))).start()
            self.files["helpers.py"] = source[:position] + self._fill_template("#") + source[position + 1 :]
        elif kind == "variable":
            self.environment[choose(["FUZZ_MODE", "FUZZ_UNUSED"])] = self._fill_template("#")
        return kind

    def _generate_cell(self):
        templates = self._random.choices(self._statements, k=self._random.randint(1, 3))
        if cell_magics := [template for template in templates if template.startswith("%%")]:
            return self._fill_template(cell_magics[0])
        return self._choose_cost("\n".join(map(self._fill_template, templates)))

    def _choose_cost(self, cell):
        return DELAY + cell if self._is_opaque and self._random.random() < EXPENSIVE_FRACTION else cell

    def _fill_template(self, template):
        template = re.sub(r"\$([a-z])", lambda match: f"{match[1]}{self._random.randrange(3)}", template)
        return re.sub("#", lambda _: str(self._random.randint(1, 8)), template)
