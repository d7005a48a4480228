"""A bundle with inputs lets a partner edit work that lists their directory."""

import pytest


@pytest.mark.xfail(strict=True, reason="--with-inputs omits listed files that nothing read")
def test_partner_edits_work_that_lists_an_unread_file(author, partner, bundle_path):
    def build_cells(offset):
        return [
            f"import os\noffset = {offset}",
            "print(offset + sum(len(open(f'data/{name}', 'rb').read(1))"
            " for name in os.listdir('data') if name.endswith('.bin')))",
        ]

    author.write_file("data/README", "text")
    author.run(build_cells(1))
    author.run_command("export", author.name, bundle_path, "--with-inputs")
    partner.run_command("import", bundle_path, "--name", partner.name, "-o", partner.directory)
    assert partner.run(build_cells(2)).texts[-1] == "8\n"
