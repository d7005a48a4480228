"""Moves a generated notebook to a partner on another cluster, through `export` and `import`."""

import bisect
import contextlib
import functools
import json
import re
import time
from unittest import mock

from tests.support.notebooks import Project

# An input that the author never used is unknown to a bundle, so the partner's result could rightly differ.
PREAMBLE = ["print([len(pathlib.Path(path).read_bytes()) for path in sorted(glob.glob('data/*'))])"]
# The error of recell, or that of a statement that opened an absent input.
ABSENT_INPUT_MESSAGE = re.compile(
    r"The result is not valid|\bdata/i\d\.|\blatest\.link\b|directory: 'data'|ls data\b.*exit status 2"
)


def choose_options(generator):
    """Return random options of `export` and of `import`."""
    return [
        [option for option in options if generator.random() < 0.5]
        for options in (["--with-inputs", "--thin"], ["--attach"])
    ]


def transfer_project(author, directory_name, cluster_file, export_options, import_options):
    """Return the project that a partner gets by importing the last run of `author` into `cluster_file`."""
    bundle_path = author.root / f"{directory_name}-bundle"
    author.run_command("export", author.name, bundle_path, "--allow-env=*", *export_options)
    partner = Project(author.root, directory_name)
    partner.environment = author.environment | {
        "RECELL_CLUSTER": str(cluster_file),
        "RECELL_HOME": str(author.root / f"{directory_name}-home"),
        "RECELL_NAME": partner.name,
    }
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", ".", *import_options)
    return partner


class AssumedUrls:
    """Models the rule of docs/sharing.md for a URL that the bundle recorded and that now answers 404.

    Work that reads it through fsspec has the result for the exported body, or fails. Other clients, other
    statuses and other URLs get the server's present response.
    """

    def __init__(self, base_url, bodies):
        self._base_url, self._bodies = base_url, bodies
        self._responses, self._exported_bodies, self._assumed_bodies, self._request_times = {}, {}, {}, []

    def load_bundle(self, partner):
        """Select the URLs of the last run that are inputs of the bundle which `partner` imported."""
        summary = json.loads(partner.run_command("inspect", "--json", f"{partner.directory}-bundle").stdout)
        urls = {item["path"] for item in summary["inputs"]}
        self._exported_bodies = {
            path: response
            for path, response in (self._responses | self._assumed_bodies).items()
            if isinstance(response, str) and self._base_url + path in urls
        }

    def set_responses(self, responses):
        self._responses = dict(responses)
        self._assumed_bodies = {
            path: body for path, body in self._exported_bodies.items() if responses[path] == 404
        }

    @contextlib.contextmanager
    def serve_reference(self):
        self._request_times.clear()
        handlers = {
            path: functools.partial(self._handle_request, body) for path, body in self._assumed_bodies.items()
        }
        with mock.patch.dict(self._bodies, handlers):
            yield

    def list_refused_cells(self, errors, expected):
        """Return the cells whose error names an assumed URL, or that read one before the `expected` error."""
        readers = {bisect.bisect(expected["start_times"], item) for item in self._request_times}
        return [
            index
            for index, (error_type, message) in errors.items()
            if any(self._base_url + path in message for path in self._assumed_bodies)
            or (index in readers and error_type == expected["errors"].get(index))
        ]

    def _handle_request(self, body, handler):
        if "aiohttp" not in handler.headers["User-Agent"]:
            return 404, {}, b""
        self._request_times.append(time.monotonic())
        return 200, {}, body.encode()
