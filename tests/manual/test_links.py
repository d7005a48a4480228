"""Links between the manual's pages resolve, and the README lists every page."""

import re
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
README = REPOSITORY / "README.md"
PAGES = sorted(REPOSITORY.glob("docs/*.md"))


def read_prose(page: Path) -> str:
    """Return the text of `page` without its code blocks."""
    return re.sub(r"```.*?```", "", page.read_text(encoding="utf-8"), flags=re.DOTALL)


def list_local_links(page: Path) -> list[str]:
    return re.findall(r"\]\(([^):\s]+)\)", read_prose(page))


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", [README, REPOSITORY / "CHANGELOG.md", *PAGES], ids=lambda page: page.name)
def test_links_resolve(page: Path) -> None:
    for link in list_local_links(page):
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        assert target.exists(), f"{page.name} links to {link}, which does not exist"
        assert not anchor or anchor in list_anchors(target), f"{target.name} has no heading for {link}"


def test_readme_lists_every_page() -> None:
    assert {f"docs/{page.name}" for page in PAGES} <= set(list_local_links(README))
