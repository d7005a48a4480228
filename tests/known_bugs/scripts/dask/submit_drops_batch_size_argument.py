"""`client.submit(function, batch_size=4)` silently calls the function without `batch_size`.

Trigger: a submitted function has a parameter `batch_size` with a default, as training and inference functions do.
Dask passes the keyword on. recell uses the default. The control passes the value by position.

Cause: `_SCHEDULING_HINTS` in client/dask/attached_client.py serves both `submit` and `map`, but `batch_size` is an
option only of Dask's `map`.
"""

from harness import run_case


def run_scenario(project, is_control):
    cells = [
        "from dask.distributed import Client\nclient = Client(processes=False, threads_per_worker=2, dashboard_address=None)",  # noqa: E501
        """
        def list_batch_means(values, batch_size=2):
            return np.reshape(values, (-1, batch_size)).mean(axis=1).tolist()
        """,
        f"print('RESULT', client.submit(list_batch_means, np.arange(8), {'4' if is_control else 'batch_size=4'}).result())",  # noqa: E501
    ]
    return project.run_plain(cells), project.run_notebook(cells)


if __name__ == "__main__":
    run_case(run_scenario)
