"""A glob over HTTP is restored although a matching file has been added in a subdirectory.

Trigger: `fs.glob("http://host/data/*/*.csv")` on a static site whose index pages have strong ETags. A file is added
to data/2001/, which changes that directory's page and ETag, but not the page of data/.
Cause: tracing/hooks/network.py:_read_object records only the root URL of `_find`, and runs it under
`account_network`, so the nested `_ls` calls record nothing. observations/urls.py:fetch_version ignores the extent
for HTTP and compares only the root page's ETag.
Control: the file is added in a new directory, which changes the page of data/.
Extra packages: aiohttp, fsspec.
"""

from harness import IS_CONTROL, run_scenario


def publish_files(server, paths):
    pages = {}
    for directory, name in (path.split("/") for path in paths):
        server.objects[f"data/{directory}/{name}"] = b"1"
        pages.setdefault("data/", set()).add(f"{directory}/")
        pages.setdefault(f"data/{directory}/", set()).add(name)
    for page, links in pages.items():
        server.objects[page] = "".join(f'<a href="{link}">{link}</a>' for link in sorted(links)).encode()


def run_after_addition(workspace):
    server = workspace.server
    server.intercept_request = lambda handler: (
        f"{handler.path[1:]}/" in server.objects and handler.send_body(301, headers={"Location": f"{handler.path}/"})
    )
    cells = [
        "import fsspec",
        f"urls = fsspec.filesystem('http').glob('{server.url}/data/*/*.csv')",
        "print([url.partition('/data/')[2] for url in urls])",
    ]
    publish_files(server, ["2001/a.csv"])
    workspace.run_cells(cells)
    publish_files(server, ["2001/a.csv", "2002/b.csv" if IS_CONTROL else "2001/b.csv"])
    return workspace.run_python(cells), workspace.run_cells(cells)


run_scenario(run_after_addition)
