"""Reading and writing notebook files. nbformat is imported only to convert formats older than 4."""

import ast
import copy
import json
import keyword
import os
from collections.abc import Iterable, Sequence
from typing import Any

from recell.formats.errors import InvalidInputError
from recell.storage.durability import stage_replacement

_PARAMETERS_TAG = "parameters"
INJECTED_TAG = "injected-parameters"
_INJECTED_HEADER = "# Parameters"


class Document:
    """A notebook in format 4, whose cell sources are strings with LF line endings."""

    def __init__(self, data: dict[str, Any]) -> None:
        self.data = data

    @classmethod
    def from_sources(cls, sources: Iterable[str]) -> "Document":
        kernelspec = {"name": "recell", "display_name": "Python (recell)", "language": "python"}
        cells = [_create_code_cell(source) for source in sources]
        return cls(
            {"cells": cells, "metadata": {"kernelspec": kernelspec}, "nbformat": 4, "nbformat_minor": 4}
        )

    @property
    def code_cells(self) -> list[dict[str, Any]]:
        return [cell for cell in self.data["cells"] if cell["cell_type"] == "code"]

    @property
    def sources(self) -> list[str]:
        return [cell["source"] for cell in self.code_cells]

    @property
    def namespace(self) -> str:
        """The index namespace that `recell import -o` wrote to `metadata.recell.namespace`, or ""."""
        section = self.data["metadata"].get("recell")
        return str(section.get("namespace", "")) if isinstance(section, dict) else ""

    def inject_parameters(self, parameters: Sequence[tuple[str, str]]) -> None:
        """Assign `parameters` in a new cell, after the cell tagged `parameters` or else at the top."""
        if not parameters:
            return
        lines = [_INJECTED_HEADER]
        for name, text in parameters:
            if not name.isidentifier() or keyword.iskeyword(name):
                raise InvalidInputError(f"Parameter name {name!r} is not a Python identifier")
            lines.append(f"{name} = {_translate_parameter(text)}")
        injected = _create_code_cell("\n".join(lines) + "\n")
        injected["metadata"]["tags"] = [INJECTED_TAG]
        if self.data["nbformat_minor"] >= 5:
            injected["id"] = INJECTED_TAG
        cells = self.data["cells"]
        if (index := self._find_tag(INJECTED_TAG)) is not None:
            cells[index] = injected
        else:
            index = self._find_tag(_PARAMETERS_TAG)
            cells.insert(0 if index is None else index + 1, injected)

    def clear_outputs(self) -> None:
        self.data["metadata"].pop("widgets", None)
        for cell in self.code_cells:
            cell.update(outputs=[], execution_count=None)

    def encode(self) -> bytes:
        data = copy.copy(self.data)
        data["cells"] = [{**cell, "source": cell["source"].splitlines(True)} for cell in data["cells"]]
        text = json.dumps(data, indent=1, sort_keys=True, ensure_ascii=False)
        return text.encode(errors="backslashreplace") + b"\n"

    def _find_tag(self, tag: str) -> int | None:
        return next((index for index, cell in enumerate(self.data["cells"]) if has_tag(cell, tag)), None)


def read_injected_parameters(sources: Iterable[str]) -> dict[str, str]:
    """Return the literals that `-p` or papermill assigned in one of the code cells `sources`, by name."""
    parameters: dict[str, str] = {}
    for source in sources:
        header, *lines = source.splitlines() or [""]
        if header == _INJECTED_HEADER:
            assignments = (line.partition(" = ") for line in lines)
            parameters |= {name: text for name, _, text in assignments if text and name.isidentifier()}
    return parameters


def has_tag(cell: dict[str, Any], tag: str) -> bool:
    tags = cell["metadata"].get("tags")
    return isinstance(tags, list) and tag in tags


def read_document(path: str) -> Document:
    """Read the notebook at `path`. Raises InvalidInputError if it is missing, malformed or not Python."""
    try:
        with open(path, "rb") as file:
            return Document(_normalize_notebook(json.loads(file.read())))
    except OSError as error:
        raise InvalidInputError(f"Cannot read notebook {path}: {error.strerror}") from error
    except json.JSONDecodeError as error:
        raise InvalidInputError(f"{path} is not a valid notebook: invalid JSON: {error}") from error
    except (ValueError, RecursionError) as error:
        raise InvalidInputError(f"{path} is not a valid notebook: {error}") from error


def write_file_atomically(path: str, data: bytes) -> None:
    """Replace the file at `path`, keeping its permissions. A device or pipe is written in place."""
    if os.path.exists(path) and not os.path.isfile(path):
        with open(path, "wb") as file:
            file.write(data)
        return
    path = os.path.realpath(path)
    try:
        with stage_replacement(path) as temporary_path, open(temporary_path, "wb") as file:
            file.write(data)
            if os.path.exists(path):
                os.chmod(temporary_path, os.stat(path).st_mode)
    except OSError as error:
        raise InvalidInputError(f"Cannot write {path}: {error.strerror}") from error


def _normalize_notebook(data: Any) -> dict[str, Any]:
    if not isinstance(data, dict) or not isinstance(data.get("nbformat"), int):
        raise ValueError("it has no integer `nbformat` field")
    if data["nbformat"] > 4:
        raise ValueError(f"nbformat {data['nbformat']} is newer than the supported version 4")
    if data["nbformat"] < 4:
        data = _convert_old_format(data)
    if not isinstance(data.get("cells"), list):
        raise ValueError("it has no `cells` list")
    if not isinstance(data.setdefault("metadata", {}), dict):
        raise ValueError("`metadata` is not an object")
    if not isinstance(data.setdefault("nbformat_minor", 0), int):
        raise ValueError("`nbformat_minor` is not an integer")
    kernelspec = data["metadata"].get("kernelspec")
    language = kernelspec.get("language") if isinstance(kernelspec, dict) else None
    if language and "python" not in str(language).lower():
        raise ValueError(f"its language is {language}, and recell runs only Python")
    for index, cell in enumerate(data["cells"], 1):
        _normalize_cell(cell, index)
        if data["nbformat_minor"] >= 5:
            cell.setdefault("id", f"recell-{index}")
    return dict(data)


def _normalize_cell(cell: Any, index: int) -> None:
    if not isinstance(cell, dict) or not isinstance(cell.get("cell_type"), str):
        raise ValueError(f"cell {index} has no `cell_type`")
    source = cell.get("source")
    if not isinstance(source, str | list) or not all(isinstance(line, str) for line in source):
        raise ValueError(f"the `source` of cell {index} is not text")
    cell["source"] = "".join(source).removeprefix("\ufeff").replace("\r\n", "\n").replace("\r", "\n")
    if not isinstance(cell.get("metadata"), dict):
        cell["metadata"] = {}


def _convert_old_format(data: dict[str, Any]) -> Any:
    import nbformat

    try:
        return json.loads(nbformat.writes(nbformat.reads(json.dumps(data), as_version=4)))
    except Exception as error:  # nbformat raises arbitrary types on malformed input.
        raise ValueError(f"conversion from nbformat {data['nbformat']} failed: {error}") from error


def _create_code_cell(source: str) -> dict[str, Any]:
    return {"cell_type": "code", "source": source, "metadata": {}, "outputs": [], "execution_count": None}


def _translate_parameter(text: str) -> str:
    """Return the literal that papermill's `-p` makes of `text`: a boolean, None, a number or a string."""
    if text in ("True", "False", "None"):
        return text
    for number_type in (int, float):
        try:
            literal = repr(number_type(text))
        except ValueError:
            continue
        return f"float({literal!r})" if literal.lstrip("-") in ("inf", "nan") else literal
    return ast.unparse(ast.Constant(text))
