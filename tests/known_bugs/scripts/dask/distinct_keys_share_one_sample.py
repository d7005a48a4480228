"""Random calls that `submit` or `map` distinguish by `key` all get one sample.

Trigger: `client.submit(simulate, key=f"member-{index}")` for four ensemble members. Dask executes four tasks. recell
executes one, so the ensemble has no spread. It prints a notice about identical calls. The control passes the index as
an argument.

Cause: `_create_task` in client/dask/attached_client.py drops `key` as a scheduling hint, although in Dask it is the
task's identity. The sample counts of graphs do not apply to `submit` and `map`.
"""

from harness import run_case


def run_scenario(project, is_control):
    cells = [
        "from dask.distributed import Client\nclient = Client(processes=False, threads_per_worker=2, dashboard_address=None)",  # noqa: E501
        "def draw_sample(*arguments):\n    return np.random.default_rng().normal()",
        f"futures = [client.submit(draw_sample, {'index, ' * is_control}key=f'member-{{index}}') for index in range(4)]",  # noqa: E501
        "print('RESULT distinct samples', len(set(client.gather(futures))))",
    ]
    return project.run_plain(cells), project.run_notebook(cells)


if __name__ == "__main__":
    run_case(run_scenario)
