from tests.support.http_server import run_http_server
from tests.support.notebooks import Project


def test_idle_connection_does_not_prevent_reuse_of_a_cell_with_an_http_file(cluster, tmp_path):
    project = Project(tmp_path)
    with run_http_server(bodies := {"/mean.txt": b"14"}) as base_url:
        cells = [
            "import fsspec",
            f"with fsspec.open('{base_url}/mean.txt') as file:\n    mean = int(file.read())",
            "total = sum(range(10))",
        ]
        project.run([*cells, "print(mean)"])
        project.check([*cells, "print(mean, total, file.closed)"], executed=[4])
        bodies["/mean.txt"] = b"15"
        project.check(executed=[2, 4])


def test_dask_task_reopens_a_closed_http_file(cluster, tmp_path):
    project = Project(tmp_path)
    with run_http_server({"/mean.txt": b"14"}) as base_url:
        cells = [
            "import dask, fsspec\nfrom dask.distributed import Client\nclient = Client()",
            f"with fsspec.filesystem('http').open('{base_url}/mean.txt') as file:\n"
            "    mean = dask.delayed(lambda stream: int(stream.read()))(file)",
        ]
        assert project.run([*cells, "print(mean.compute())"]).texts[-1] == "14\n"
        assert project.run([*cells, "print((mean + 1).compute(), file.closed)"]).texts[-1] == "15 True\n"
