"""Reducing the source text behind saved functions to what the exported notebook and modules show.

That text is part of no identity, so a restored variable keeps the version from the run that saved it. It
cannot simply be removed: fingerprints and the analyses of functions read their definitions from it.
"""

import ast
import io
import tokenize
import warnings
from collections.abc import Iterable

from recell.formats.cached_property import cached_property
from recell.notebook.cell_source import CellSource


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

    @cached_property
    def _statements(self) -> set[str]:
        return {ast.dump(item) for text in self._texts for item in CellSource(text).list_statements()}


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
