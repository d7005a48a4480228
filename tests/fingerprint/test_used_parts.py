"""A task's identity covers exactly the entries and docstrings that the task can observe."""

import linecache
import sys
import textwrap

import pytest

from recell.fingerprint.snapshot import load_function, snapshot_function
from tests.support.serialization import copy_frames, execute_cell

CONFIG = "config = {'scale': 2, 'limit': EDIT, 'filter': {'size': 3, 'mode': EDIT}, 'years': [1]}\n"
DOCUMENTED = "def helper(): 'EDIT'; return 1\n"
DATACLASS = """\
import dataclasses
@dataclasses.dataclass
class Config:
    scale: int
    limit: int
    def get_limit(self): return self.limit
    @property
    def double(self): return 2 * self.limit
config = Config(2, EDIT)
"""
CLASS = """\
class Config:
    scale = 2
    limit = EDIT
    @classmethod
    def get_limit(cls): return cls.limit
"""
INSTANCE = """\
class Config:
    def __init__(self, limit): self.scale, self.limit = 2, limit
    def get_limit(self): return self.limit
config = Config(EDIT)
"""
FRAME = CONFIG + "import pandas\nframe = pandas.DataFrame({'a': [15]})\n"
# In each source, EDIT becomes 10 and then 20.
UNOBSERVED_EDITS = {
    "item": CONFIG + "def run(): return config['scale']",
    "nested item": CONFIG + "def run(): return config['filter']['size']",
    "get": CONFIG + "def run(): return config.get('scale', 1) + config.get('absent', 1)",
    "membership": CONFIG + "def run(): return 'absent' in config",
    "mutable item": CONFIG + "def run(): config['years'].append(2); return config['years']",
    "comprehension": CONFIG + "def run(): return [f\"{config['scale']}\" for _ in range(2)]",
    "two functions": CONFIG + "def size(): return config['filter']['size']\n"
    "def run(): return config['scale'] * size()",
    "argument": CONFIG + "def scale(x, options): return x * options['scale']\n"
    "def run(): return scale(1, config) + scale(1, options=config)",
    "recursive argument": CONFIG + "def scale(x, c): return scale(x - 1, c) if x else c['scale']\n"
    "def run(): return scale(2, config)",
    "lambda": CONFIG + "run = lambda: config['scale']",
    "namespace": "import types\nconfig = types.SimpleNamespace(scale=2, limit=EDIT)\n"
    "def run(): return config.scale",
    "dataclass": DATACLASS + "def run(): return config.scale",
    "class attribute": CLASS + "def run(): return Config.scale",
    "instance attribute": INSTANCE + "def run(): return config.scale",
    "literal query": FRAME + "def run(): return len(frame.query('a > 0')) * config['scale']",
    "eval without an expression": CONFIG + "class Model:\n def eval(self): return 1\n"
    "def run(): return Model().eval() * config['scale']",
    "own docstring": "def run(): 'EDIT'; return 1",
    "helper's docstring": DOCUMENTED + "def run(): return helper()",
    "recursive function's docstring": "def run(n=2): 'EDIT'; return n and run(n - 1)",
    "partial": DOCUMENTED + "import functools\nrun = functools.partial(helper)",
    "function in a dictionary": DOCUMENTED + "steps = {'a': helper}\ndef run(): return steps['a']()",
}
OBSERVED_EDITS = {
    "item": CONFIG + "def run(): return config['limit']",
    "nested item": CONFIG + "def run(): return config['filter']['mode']",
    "nested dictionary": CONFIG + "def run(): return config['filter']",
    "computed key": CONFIG + "def run(): return config['scale'] * config['LIMIT'.lower()]",
    "iteration": CONFIG + "def run(): return config['scale'], list(config.values())",
    "local alias": CONFIG + "def run(): c = config; return config['scale'], c['limit']",
    "unpacking": CONFIG + "def limit(limit, **_): return limit\ndef run(): return limit(**config)",
    "format": CONFIG + "def run(): return '{limit}'.format_map(config)",
    "new key": "config = {'scale': 2, 'kEDIT': 1}\ndef run(): return config['scale'], 'k10' in config",
    "default of get": CONFIG + "def run(): return {}.get('a', config)",
    "key of get": CONFIG + "def run(): return config.get('limit')",
    "other function": CONFIG + "def get(): return config['limit']\ndef run(): return config['scale'], get()",
    "argument": CONFIG + "def get(x, c): return c['limit']\ndef run(): return get(config['scale'], config)",
    "shifted argument": CONFIG + "def get(a, b): return b['limit']\ndef run(): return get(*[1], config)",
    "variadic argument": CONFIG + "def get(*a): return a[0]['limit']\ndef run(): return get(config)",
    "locals": CONFIG + "def get(c): return c['scale'], locals()['c']['limit']\ndef run(): return get(config)",
    "shadowed callee": CONFIG + "def get(c): return c['scale']\ndef run(get=repr): return get(config)",
    "rebound callee": CONFIG + "def get(c): return c['scale']\ndef rebind():\n global get\n get = repr\n"
    "def run(): rebind(); return get(config)",
    "eval": CONFIG + "def run(): return config['scale'], eval('config')['limit']",
    "write to an alias": "config = {'scale': 2, 'x': 0}\nalias = config if EDIT == 10 else dict(config)\n"
    "def run(): alias['scale'] = 5; return config['scale']",
    "method": DATACLASS + "def run(): return config.scale, config.get_limit()",
    "property": DATACLASS + "def run(): return config.scale, config.double",
    "class attribute": CLASS + "def run(): return Config.limit",
    "class method": CLASS + "def run(): return Config.scale, Config.get_limit()",
    "subclass": CLASS + "class Other(Config): pass\ndef run(): return Config.scale, Other.limit",
    "write to a class's alias": "class Config: scale = 2\nclass Other: scale = 2\n"
    "Other.__name__ = Other.__qualname__ = 'Config'\nalias = Config if EDIT == 10 else Other\n"
    "def run(): alias.scale = 5; return Config.scale",
    "instance method": INSTANCE + "def run(): return config.scale, config.get_limit()",
    "named tuple": "import typing\nclass Config(typing.NamedTuple): limit: int\nconfig = Config(EDIT)\n"
    "def run(): return config.limit",
    "literal query": FRAME + "def get(c): return c['limit']\n"
    "def run(): return config['scale'], len(frame.query('a > @get(@config)'))",
    "computed query": FRAME + "text = 'a > @config' + str(['limit'])\n"
    "def run(): return config['scale'], len(frame.query(text))",
    "callee of a class body": CONFIG + "def get(c): return c['scale']\n"
    "def run():\n class Inner:\n  def get(c): return c['limit']\n  value = get(config)\n return Inner.value",
    "attribute __doc__": DOCUMENTED + "def run(): return helper(), helper.__doc__",
    "library reads docstring": DOCUMENTED
    + "import pydoc\ndef run(): return helper(), pydoc.render_doc(helper)",
    "constants of a frame": "import sys\ndef run(): 'EDIT'; return sys._getframe().f_code.co_consts",
    "inner docstring": "import pydoc\ndef run():\n 'A.'\n def f(): 'EDIT'\n return pydoc.render_doc(f)",
    "constant equal to docstring": "def run(): 'EDIT'; return 'EDIT'",
    "body of documented function": "def run(): 'A.'; return EDIT",
    "default of documented function": "def helper(x=EDIT): 'A.'; return x\ndef run(): return helper()",
    "global of documented function": "x = EDIT\ndef helper(): 'A.'; return x\ndef run(): return helper()",
}


def evaluate_versions(source):
    """Return the distinct identities and results of both versions. Tasks must give plain Python's results."""
    identities, results = set(), set()
    for value in ("10", "20"):
        function = execute_cell(source.replace("EDIT", value))["run"]
        snapshot = snapshot_function(function)
        result = repr(function())
        assert repr(load_function(copy_frames(snapshot.payload)).prepare_call()()) == result
        identities.add(snapshot.identity)
        results.add(result)
    return len(identities), len(results)


@pytest.mark.parametrize("name", UNOBSERVED_EDITS)
def test_unobserved_edit_keeps_the_identity(name):
    assert evaluate_versions(UNOBSERVED_EDITS[name]) == (1, 1)


@pytest.mark.parametrize("name", OBSERVED_EDITS)
def test_observed_edit_changes_the_identity(name):
    assert evaluate_versions(OBSERVED_EDITS[name]) == (2, 2)


def test_added_docstring_keeps_the_identity():
    source = "def helper():{0}\n return 1\ndef run():{0}\n return helper()"
    functions = [execute_cell(source.format(text))["run"] for text in ("", "\n 'A.'")]
    assert len({snapshot_function(function).identity for function in functions}) == 1


def test_previous_snapshot_is_not_sent_with_outdated_entries():
    namespace = execute_cell(UNOBSERVED_EDITS["item"].replace("EDIT", "10"))
    previous = snapshot_function(namespace["run"])
    assert snapshot_function(namespace["run"], previous) is previous
    namespace["config"]["limit"] = 20
    assert snapshot_function(namespace["run"], previous) is not previous


@pytest.mark.parametrize(
    ("expression", "identity_count"),
    [
        ("lab.CONFIG['scale'] * lab.scale(lab.CONFIG)", 1),
        ("lab.CONFIG['limit']", 2),
        ("lab.CONFIG['scale'], importlib.import_module('lab').CONFIG['limit']", 2),
    ],
)
def test_local_module(tmp_path, monkeypatch, expression, identity_count):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    identities = set()
    for value in ("1", "20"):
        source = f"""
            CONFIG = dict(scale=2, limit={value})
            def scale(config):
                "Version {value}."
                return config["scale"]"""
        (tmp_path / "lab.py").write_text(textwrap.dedent(source))
        linecache.checkcache()
        function = execute_cell(f"import importlib, lab\ndef run(): return {expression}")["run"]
        identities.add(snapshot_function(function).identity)
        del sys.modules["lab"]
    assert len(identities) == identity_count


def test_docstring_in_one_submodule_does_not_add_the_unused_functions_of_another(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", True)
    (package_directory := tmp_path / "lab").mkdir()
    (package_directory / "__init__.py").write_text("from . import reading, figures")
    (package_directory / "reading.py").write_text("def read(): 'A.'; return 1")
    identities = []
    for used_value, unused_value in ((1, 1), (1, 20), (300, 20)):
        source = f"def scale(): return {used_value}\ndef plot(): return {unused_value}"
        (package_directory / "figures.py").write_text(source)
        linecache.checkcache()
        function = execute_cell("import lab\ndef run(): return lab.reading.read() * lab.figures.scale()")[
            "run"
        ]
        identities.append(snapshot_function(function).identity)
        for name in ("lab", "lab.reading", "lab.figures"):
            del sys.modules[name]
    assert identities[0] == identities[1] != identities[2]
