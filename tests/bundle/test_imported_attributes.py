"""An imported cell leaves the modes and links that its calls would."""

import pytest

from tests.bundle.test_assumed_inputs import share_notebook


@pytest.mark.xfail(strict=True, reason="the inodes of linked outputs are not compared under an import")
def test_imported_hard_link_shares_its_inode(author, partner):
    cells = ["import os, pathlib\npathlib.Path('out').write_text('1')\nos.link('out', 'link')"]
    author.run(cells)
    share_notebook(author, partner)
    partner.run(cells)
    assert (partner.directory / "link").samefile(partner.directory / "out")


@pytest.mark.xfail(strict=True, reason="the modes of inputs are not compared under an import")
def test_imported_copy_gets_the_present_mode_of_its_source(author, partner):
    cells = ["import shutil\nshutil.copy('source', 'out');"]
    author.write_file("source", "1").chmod(0o644)
    author.run(cells)
    share_notebook(author, partner, "--with-inputs")
    (partner.directory / "source").chmod(0o600)
    (partner.directory / "out").unlink(missing_ok=True)
    partner.run(cells)
    assert (partner.directory / "out").stat().st_mode & 0o777 == 0o600
