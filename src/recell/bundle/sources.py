"""Reducing a checkpoint's source texts to what the exported notebook and modules show.

The text behind a saved function is part of no identity, so a restored variable keeps an old version. It
cannot simply be removed: fingerprints and the analyses of functions read their definitions from it.
"""

import ast
import io
import json
import re
import tokenize
import warnings
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from recell.formats.cached_property import cached_property
from recell.notebook.cell_source import CellSource
from recell.notebook.checkpoint_records import CheckpointRecords
from recell.notebook.records import CellRecord, NotebookSource

_QUOTED_LINE = re.compile(r"^(  +)(?=[^\n]{0,1000}$)([^\s#][^\n#]*#.*)$", re.MULTILINE)


class ExportedSources:
    """`texts` are the cells and local modules that the bundle holds."""

    def __init__(self, texts: Iterable[str]) -> None:
        self._texts = {text.rstrip() for text in texts}

    def redact_source(self, source: str) -> str:
        """Return `source` if it is exported, or else only its exported statements, at their positions."""
        if source.rstrip() in self._texts:
            return source
        try:
            with warnings.catch_warnings(action="ignore"):
                statements = ast.parse(source).body
            lines = _remove_comments(source)
        except (SyntaxError, ValueError, RecursionError, tokenize.TokenError):
            return ""
        kept_lines = [""] * len(lines)
        for start, end, members in _group_statements(statements):
            if self._statements.issuperset(map(ast.dump, members)):
                kept_lines[start:end] = lines[start:end]
        return "".join(f"{line}\n" for line in kept_lines)

    def remove_quoted_comments(self, text: str) -> str:
        """A restored warning or traceback quotes a line of code with the comment that it had then."""

        def redact_line(match: re.Match[str]) -> str:
            line = match[2].rstrip()
            codes = (line[:index].rstrip() for index, character in enumerate(line) if character == "#")
            code = next((item for item in codes if item and item in self._code_lines), None)
            return match[1] + code if code and line not in self._lines else match[0]

        return _QUOTED_LINE.sub(redact_line, text) if "#" in text else text

    @cached_property
    def _lines(self) -> set[str]:
        return {line.strip() for text in self._texts for line in text.splitlines()}

    @cached_property
    def _code_lines(self) -> set[str]:
        """Each line, and each part of one that precedes a possible comment."""
        parts = (line[: match.start()] for line in self._lines for match in re.finditer("#", line))
        return self._lines.union(map(str.rstrip, parts))

    @cached_property
    def _statements(self) -> set[str]:
        return {ast.dump(item) for text in self._texts for item in CellSource(text).list_statements()}


def remove_outdated_sources(source: NotebookSource, cells: Sequence[CellRecord]) -> NotebookSource:
    """Remove from a kernel's executed sources what its notebook file no longer shows, and no replay needs."""
    texts = list(source.cells)
    for position, shown_text in _match_outdated_sources(source).items():
        if shown_text is not None:
            texts[position] = shown_text
        elif position not in (source.cell_positions or ()) and not cells[position].may_be_replayed():
            texts[position] = ""
    return replace(source, cells=texts)


def list_unsaved_names(records: CheckpointRecords) -> list[str]:
    """Return the variables that a kernel got from code which its notebook file does not have."""
    matches = _match_outdated_sources(records.source)
    if not (indexes := {position + 1 for position, text in matches.items() if text is None}):
        return []
    return sorted(
        name for name, item in records.build_state().bindings.items() if item.origin.index in indexes
    )


def _match_outdated_sources(source: NotebookSource) -> dict[int, str | None]:
    """Return, for each execution whose text the notebook file lacks, the file's cell with the same code."""
    if source.cell_positions is None or not source.notebook:
        return {}
    cells = json.loads(source.notebook)["cells"]
    shown_texts = {"", *("".join(cell["source"]) for cell in cells if cell["cell_type"] == "code")}
    outdated = {position: text for position, text in enumerate(source.cells) if text not in shown_texts}
    by_digest = {CellSource(text).digest: text for text in sorted(shown_texts)} if outdated else {}
    return {position: by_digest.get(CellSource(text).digest) for position, text in outdated.items()}


def _remove_comments(source: str) -> list[str]:
    lines = [line.removesuffix("\n") for line in io.StringIO(source, newline=None)]
    for token in tokenize.generate_tokens(io.StringIO(source, newline=None).readline):
        if token.type == tokenize.COMMENT:
            lines[token.start[0] - 1] = lines[token.start[0] - 1].removesuffix(token.string).rstrip()
    return lines


def _group_statements(statements: list[ast.stmt]) -> list[tuple[int, int, list[ast.stmt]]]:
    """Return each range of line indexes with the top-level statements that share it."""
    groups: list[tuple[int, int, list[ast.stmt]]] = []
    for statement in statements:
        start = min(item.lineno for item in (statement, *getattr(statement, "decorator_list", ()))) - 1
        members: list[ast.stmt] = []
        if groups and start < groups[-1][1]:
            start, _, members = groups.pop()
        groups.append((start, statement.end_lineno or statement.lineno, [*members, statement]))
    return groups
