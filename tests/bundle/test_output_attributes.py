"""A partner reuses work although the output directory is absent and the inputs have other modes."""

import pytest


@pytest.mark.parametrize("options", [(), ("--with-inputs",)])
def test_copy_into_an_existing_directory_is_reused(author, partner, tmp_path, options):
    author.write_file("settings.txt", "1").chmod(0o444)
    (author.directory / "results").mkdir()
    author.run(cells := ["import shutil", "shutil.copy('settings.txt', 'results/settings.txt');"])
    author.run_command("export", author.name, tmp_path / "bundle", *options)
    partner.run_command("import", tmp_path / "bundle", "--name", partner.name)
    assert partner.run(cells).executed == []
    assert (partner.directory / "results/settings.txt").read_text() == "1"
