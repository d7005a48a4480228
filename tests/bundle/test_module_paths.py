"""A partner without inputs restores the cells whose paths a local module derives from `__file__`."""

import pytest

from tests.bundle.test_assumed_inputs import share_notebook

MODULE = "from pathlib import Path\nROOT = Path(__file__).parent\nDATA = ROOT / 'inputs'\n"
NOTEBOOKS = {
    "relative_read": ["from paths import DATA\ntotal = int(open('inputs/a.txt').read())"],
    "later_read": ["from paths import DATA", "total = int((DATA / 'a.txt').read_text())"],
    "listing": [
        "from paths import DATA",
        "files = sorted(DATA.glob('*.txt'))",
        "total = sum(int(path.read_text()) for path in files)",
    ],
}


@pytest.mark.parametrize("name", NOTEBOOKS)
def test_partner_restores_results_but_not_module_paths(author, partner, name):
    cells = NOTEBOOKS[name]
    author.write_file("paths.py", MODULE)
    author.write_file("inputs/a.txt", "7")
    author.run([*cells, "print(total)"])
    share_notebook(author, partner)
    result = partner.run()
    assert (result.texts[-1], result.executed) == ("7\n", [])
    result = partner.run([*cells, "print(total + 1)"])
    assert (result.texts[-1], result.executed) == ("8\n", [len(cells) + 1])

    writer = "(DATA.parent / 'total.txt').write_text(str(total))"
    partner.run([*cells, writer], exit_code=1)
    assert partner.run([*cells, "print(total)"]).executed == []
    partner.write_file("inputs/a.txt", "9")
    partner.run([*cells, writer])
    assert (partner.directory / "total.txt").read_text() == "9"
    assert not (author.directory / "total.txt").exists()
