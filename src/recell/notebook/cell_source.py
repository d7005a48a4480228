"""The identity of a cell's source, computed without importing IPython."""

import ast
import copy
import io
import re
import sys
import tokenize
import warnings

from recell.formats.digest import Digest, hash_parts
from recell.formats.module_names import get_package

CELL_VERSION = 4
_LEGACY_CELL_VERSION = 3
# Cell magics whose body is Python.
_PYTHON_CELL_MAGIC = re.compile(r"\s*(%%(?:time|timeit|capture|prun)\b.*)\n?")
_FORCE_MAGIC = re.compile(r"\A(\s*)%%recell +force *$", re.MULTILINE)
_ESCAPED_LINE = re.compile(r"(\s*(?:[\w.,\s]+=\s*)?)([%!].*)")
_MAGIC_PLACEHOLDER = "__recell_magic__"
_LAYOUT_TOKENS = (tokenize.COMMENT, tokenize.NL, tokenize.NEWLINE, tokenize.ENDMARKER)


class CellSource:
    """A cell's `text`, and a `digest` that ignores its comments and spacing.

    The digest of a cell that does not parse, such as a `%%bash` cell, covers its exact text.
    `is_forced` says that the cell starts with `%%recell force`, which `text` has as a comment.
    `occurrence` is the number of earlier equal cells that read the same state. `digest` covers that, so that
    two cells never share a random sample or a temporary directory, and `syntax_digest` does not.
    """

    def __init__(self, text: str) -> None:
        text, force_count = _FORCE_MAGIC.subn(r"\1# %%recell force", text)
        self.text, self.is_forced = text, bool(force_count)
        headers, body = [], text
        while match := _PYTHON_CELL_MAGIC.match(body):
            headers.append(match[1].rstrip())
            body = body[match.end() :]
        self._tree = _parse_with_magics(body)
        if self._tree is None:
            normalized = repr(text)
        else:
            normalized = repr((headers, ast.dump(self._tree), _suppresses_output(body)))
        self.is_empty = self._tree is not None and not self._tree.body and not headers
        self._digest_parts = ("{}.{}".format(*sys.version_info).encode(), normalized.encode())
        self.digest: Digest = self._compute_digest(CELL_VERSION, 0)
        self.syntax_digest, self.occurrence = self.digest, 0

    def with_occurrence(self, occurrence: int) -> "CellSource":
        source = copy.copy(self)
        source.occurrence = occurrence
        source.digest = self._compute_digest(CELL_VERSION, occurrence)
        return source

    def compute_legacy_digest(self) -> Digest:
        """Return `digest` as release 0.3.0 computed it."""
        return self._compute_digest(_LEGACY_CELL_VERSION, self.occurrence)

    def _compute_digest(self, version: int, occurrence: int) -> Digest:
        digest = hash_parts(b"cell-%d" % version, *self._digest_parts)
        return hash_parts(digest, b"%d" % occurrence) if occurrence else digest

    def predict_names(self) -> tuple[set[str], set[str]]:
        """Return the names that the cell loads and those that it binds, outside function bodies."""
        return _find_names([self._tree] if self._tree else [])

    def predict_reads(self) -> set[str]:
        """Return the names that the cell loads before it binds them.

        This only lets values be fetched in one batch, and before the cell starts. Every read is observed.
        """
        read: set[str] = set()
        bound: set[str] = set()
        for statement in self._tree.body if self._tree else ():
            for node in (statement.value, statement) if isinstance(statement, ast.Assign) else (statement,):
                loaded_names, bound_names = _find_names([node])
                bound |= bound_names
                read |= loaded_names - bound
        return read

    def list_statements(self) -> list[ast.stmt]:
        return self._tree.body if self._tree else []

    def describe_as_statements(self) -> list[ast.stmt]:
        """As `list_statements`, but a cell that is not Python is one magic, which may use any name in it."""
        if self._tree is None:
            return ast.parse(f"{_MAGIC_PLACEHOLDER}({self.text!r})").body
        return self._tree.body

    def predict_updates(self) -> set[str]:
        """Return the names that an assignment at any depth derives from their own values."""
        names: set[str] = set()
        for node in ast.walk(self._tree) if self._tree else ():
            if isinstance(node, ast.Assign | ast.AnnAssign | ast.AugAssign):
                loaded, bound = _find_names([node])
                names |= bound if isinstance(node, ast.AugAssign) else loaded & bound
        return names

    def get_displayed_name(self) -> str:
        """Return the variable that is the cell's last expression, or "" if that is no plain name."""
        match self._tree.body[-1:] if self._tree else []:
            case [ast.Expr(ast.Name(name))]:
                return name
        return ""

    def list_imports(self) -> set[str]:
        """Return the modules in the cell's import statements."""
        nodes = list(ast.walk(self._tree)) if self._tree and "import" in self.text else []
        names = {alias.name for node in nodes if isinstance(node, ast.Import) for alias in node.names}
        return names | {node.module for node in nodes if isinstance(node, ast.ImportFrom) and node.module}


def find_bound_names(statement: ast.stmt) -> set[str]:
    return _find_names([statement])[1]


def has_magic(loaded_names: set[str]) -> bool:
    """Return whether the statement that loads `loaded_names` contains a magic or a shell escape."""
    return _MAGIC_PLACEHOLDER in loaded_names


def _find_names(pending: list[ast.AST]) -> tuple[set[str], set[str]]:
    loaded: set[str] = set()
    bound: set[str] = set()
    while pending:
        node = pending.pop()
        if isinstance(node, ast.Name):
            (loaded if isinstance(node.ctx, ast.Load) else bound).add(node.id)
        elif isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
            bound.add(node.name)
        elif isinstance(node, ast.alias):
            bound.add(node.asname or get_package(node.name))
        elif not isinstance(node, ast.Lambda):
            pending.extend(ast.iter_child_nodes(node))
    return loaded, bound


def _parse_with_magics(text: str) -> ast.Module | None:
    """Parse `text`, replacing each line that fails as a magic or shell escape with a placeholder call."""
    if text.lstrip().startswith("%%"):
        return None
    lines = text.split("\n")
    while True:
        try:
            with warnings.catch_warnings(action="ignore"):
                return ast.parse("\n".join(lines))
        except SyntaxError as error:
            index = (error.lineno or 0) - 1
            match = _ESCAPED_LINE.fullmatch(lines[index]) if 0 <= index < len(lines) else None
            if match is None or match[2].endswith("\\"):
                return None
            lines[index] = f"{match[1]}{_MAGIC_PLACEHOLDER}({match[2].rstrip()!r})"
        except (ValueError, RecursionError):
            return None


def _suppresses_output(text: str) -> bool:
    """Return whether `text` ends with a semicolon, which hides the value of its last expression."""
    if ";" not in text:
        return False
    try:
        tokens = list(tokenize.generate_tokens(io.StringIO(text).readline))
    except (tokenize.TokenError, SyntaxError):
        return re.search(r";\s*(#.*\s*)*\Z", text) is not None
    strings = [token.string for token in tokens if token.type not in _LAYOUT_TOKENS]
    return strings[-1:] == [";"]
