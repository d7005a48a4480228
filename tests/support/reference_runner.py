"""The reference for notebook tests: plain IPython, with the task API replaced by immediate local calls.

Usage: reference_runner.py DIRECTORY FILE. FILE holds a JSON list of cell sources, and is overwritten
with the text and the image digests of each. No module of the engine is imported.
"""

import base64
import copy
import functools
import hashlib
import io
import json
import os
import pathlib
import sys
import types

from IPython.core.displayhook import DisplayHook
from IPython.core.displaypub import DisplayPublisher
from IPython.core.interactiveshell import InteractiveShell
from traitlets.config import Config

image_digests = []


class Ref:
    def __init__(self, value):
        self._value = value

    def result(self):
        return copy.deepcopy(self._value)


class RefList(tuple):
    def __getitem__(self, index):
        item = super().__getitem__(index)
        return RefList(item) if isinstance(index, slice) else item

    def result(self):
        return [ref.result() for ref in self]


def resolve_refs(value):
    if isinstance(value, Ref | RefList):
        return value.result()
    if type(value) in (list, tuple):
        return type(value)(map(resolve_refs, value))
    if type(value) is dict:
        return {key: resolve_refs(item) for key, item in value.items()}
    try:
        return copy.deepcopy(value)
    except TypeError:
        return value


class Task:
    def __init__(self, function):
        functools.update_wrapper(self, function)
        self.function = function

    def __call__(self, *arguments, **keywords):
        return self.function(*arguments, **keywords)

    def submit(self, *arguments, **keywords):
        return Ref(self.function(*resolve_refs(arguments), **resolve_refs(keywords)))

    def map(self, *iterables, **keywords):
        return RefList([self.submit(*arguments, **keywords) for arguments in zip(*iterables, strict=False)])


def create_recell_substitute():
    module = types.ModuleType("recell")
    module.task = lambda function=None, **options: Task(function) if function else Task
    module.put = lambda value: Ref(copy.deepcopy(value))
    module.register_serializer = lambda *arguments, **keywords: None
    module.File, module.Ref, module.RefList = pathlib.Path, Ref, RefList
    return module


class PlainDisplayHook(DisplayHook):
    def write_output_prompt(self):
        pass

    def write_format_data(self, format_dict, md_dict=None):
        image_digests.extend(hash_images(format_dict))
        print(format_dict["text/plain"])


class ImageRecorder(DisplayPublisher):
    def publish(self, data, *arguments, **keywords):
        image_digests.extend(hash_images(data))
        super().publish(data, *arguments, **keywords)


def hash_images(data):
    """Return the digest of each raster image in a MIME bundle. Vector formats have random identifiers."""
    images = [data[mime_type] for mime_type in ("image/png", "image/jpeg") if mime_type in data]
    contents = [image if isinstance(image, bytes) else base64.b64decode("".join(image)) for image in images]
    return [hashlib.sha256(content).hexdigest() for content in contents] + sorted(
        {"image/svg+xml"} & data.keys()
    )


class ReferenceShell(InteractiveShell):
    def enable_gui(self, gui=None):
        pass


def main():
    directory, exchange_path = sys.argv[1], pathlib.Path(sys.argv[2])
    os.chdir(directory)
    os.environ.setdefault("MPLBACKEND", "module://matplotlib_inline.backend_inline")
    sys.path.insert(0, directory)
    sys.modules["recell"] = create_recell_substitute()
    config = Config({"HistoryManager": {"enabled": False}})
    shell = ReferenceShell.instance(
        config=config, displayhook_class=PlainDisplayHook, display_pub_class=ImageRecorder
    )
    texts, images = [], []
    sys.stdout = stdout = io.StringIO()  # One stream for all cells, as in Jupyter.
    for source in json.loads(exchange_path.read_text()):
        stdout.truncate(stdout.seek(0))
        result = shell.run_cell(source, store_history=True)
        if not result.success:
            sys.exit(f"The reference run failed:\n{stdout.getvalue()}")
        texts.append(stdout.getvalue())
        images.append(image_digests[:])
        image_digests.clear()
    exchange_path.write_text(json.dumps([texts, images]))


if __name__ == "__main__":
    main()
