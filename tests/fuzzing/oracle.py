"""Describes the state of a notebook, from a checkpoint or from plain execution without recell."""

import ast
import contextlib
import io
import multiprocessing
import os
import random
import re
import sys
import time
import types
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd

from tests.fuzzing.external_statements import SLIDER_UPDATE
from tests.fuzzing.indirect_statements import LINK_PATH
from tests.fuzzing.opaque_statements import DELAY, OPAQUE_NAME
from tests.fuzzing.variables import VARIABLE_NAME, describe_variable, describe_variables

PRELOADED_LIBRARIES = ["dask.array", "dask.bag", "matplotlib.pyplot", "netCDF4", "pandas", "xarray"]
DEFINITION_NAME = re.compile(r"\b(?:work|Box)\b")


class Values(list):
    def result(self):
        return list(self)


class SerialTask:
    def __init__(self, function):
        self.function = function

    def map(self, arguments):
        return Values(map(self.function, arguments))

    def submit(self, argument):
        value = self.function(argument)
        return types.SimpleNamespace(result=lambda: value)


def find_mutable_ids(value):
    if isinstance(value, np.ndarray):
        return {id(value if value.base is None else value.base)}
    children = [*value.values()] if isinstance(value, dict) else [getattr(value, "items", None)]
    children += [cell.cell_contents for cell in getattr(value, "__closure__", None) or ()]
    return set() if isinstance(value, int) else {id(value), *(id(c) for c in children if isinstance(c, list))}


def describe_code(value):
    members = [value, getattr(value, "function", None), getattr(value, "total", None)]
    codes = [(member.__module__, member.__code__) for member in members if hasattr(member, "__code__")]
    described = [
        (module, code.co_name, code.co_code, code.co_consts, code.co_names) for module, code in codes
    ]
    return repr((described, getattr(value, "scale", None), getattr(value, "args", None)))


def describe_inputs(source, namespace):
    """Describe a cell's code, the variables that it reaches with their aliases, and outside state."""
    text, seen = ast.unparse(ast.parse(source)), set()
    identities = {
        name: find_mutable_ids(namespace[name]) for name in namespace if VARIABLE_NAME.fullmatch(name)
    }
    while names := {*VARIABLE_NAME.findall(text), *DEFINITION_NAME.findall(text)} - seen:
        seen |= names
        for name in sorted(names & namespace.keys()):
            text += f" {name} {describe_code(namespace[name])}"
            if name in identities:
                aliases = sorted(other for other in identities if identities[other] & identities[name])
                text += f" {describe_variable(name, namespace[name])} {aliases}"
    outside_state = {
        "data/": sorted((path.name, hash(path.read_bytes())) for path in Path("data").iterdir()),
        "helpers": (Path("helpers.py").read_text(), getattr(sys.modules.get("helpers"), "CONFIG", None)),
        **dict.fromkeys(("FUZZ_MODE", "mode.sh"), os.environ.get("FUZZ_MODE")),
        LINK_PATH: os.path.exists(LINK_PATH) and (os.readlink(LINK_PATH), Path(LINK_PATH).read_text()),
        "randrange": hash(random.getstate()[1]),
        "randint": np.random.get_state()[2],
        " / 7": (np.get_printoptions()["precision"], pd.get_option("display.precision")),
        " / 0": np.geterr(),
        "sensors": "sensors" in sys.modules and [sys.modules["sensors"].measure(x) for x in range(2)],
    }
    return text + repr([state for marker, state in outside_state.items() if marker in text])


def create_shell(namespace, widgets):
    """Return a plain IPython shell for `namespace`. Each new widget is appended to `widgets`."""
    import ipywidgets
    from IPython.core.interactiveshell import InteractiveShell
    from traitlets.config import Config

    ipywidgets.Widget.on_widget_constructed(widgets.append)
    return InteractiveShell.instance(user_ns=namespace, config=Config({"HistoryManager": {"enabled": False}}))


def execute_cells(cells, uses_ipython=False, has_front_end=False):
    sys.modules["recell"] = types.SimpleNamespace(task=SerialTask, File=os.path.abspath)
    namespace, texts, inputs, errors = {"__name__": "__main__"}, [], [], {}
    opaque_history, new_widgets, start_times = "", [], []
    if uses_ipython:
        cells = list(map(create_shell(namespace, new_widgets).transform_cell, cells))
    for index, source in enumerate(cells, 1):
        start_times.append(time.monotonic())
        inputs.append(describe_inputs(source, namespace))
        if OPAQUE_NAME.search(source):  # Such state has no description, except the cells that led to it.
            opaque_history = inputs[-1] = opaque_history + inputs[-1]
        with contextlib.redirect_stdout(io.StringIO()) as output:
            try:
                exec(source.replace(DELAY, ""), namespace)
            except Exception as error:
                errors[index] = type(error).__name__
        texts.append(output.getvalue())
        for widget in new_widgets:
            if has_front_end and (update := SLIDER_UPDATE.fullmatch(getattr(widget, "description", ""))):
                widget.set_state({"value": int(update[1])})
        new_widgets.clear()
    return {
        "variables": describe_variables(namespace),
        "texts": texts,
        "inputs": inputs,
        "errors": errors,
        "start_times": start_times,
    }


def describe_checkpoint(name, has_inputs=True):
    import recell

    return describe_variables(recell.load_checkpoint(name), has_inputs)


def call_in_new_process(function, argument, directory, environment):
    """The process is forked from a server with the libraries imported, which halves the cost of an edit."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([*PRELOADED_LIBRARIES, "recell.notebook.checkpoint_mapping"])
    with ProcessPoolExecutor(1, context, enter_directory, (directory, {**os.environ, **environment})) as pool:
        return pool.submit(function, argument).result()


def enter_directory(directory, environment):
    os.chdir(directory)
    os.environ.update(environment)
    sys.path[:0] = [str(directory), environment["PYTHONPATH"].partition(os.pathsep)[0]]
