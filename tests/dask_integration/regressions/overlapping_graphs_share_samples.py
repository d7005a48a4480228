"""Two graphs that overlap in time get the same unseeded samples, without a notice.

Trigger: (1) under a Client, two ensembles are submitted one after the other, and member 0 is an unperturbed
control run that draws nothing; (2) four threads each call `compute()` on a new delayed call. The control waits
for each graph before it submits the next.

Cause: `client/dask/sample_counts.py:SampleCounts.get_count` waits only for the first call of the earlier graph,
and `_count_calls` then forgets that graph. For (2), `submission.py:_count_samples` counts a graph only after
its tasks have finished.

"""

from tests.support.scenarios.reference import DaskProject
from tests.support.scenarios.script import IS_CONTROL
from tests.support.scenarios.workspace import run_in


def run_scenario(project, is_control):
    cells = [
        """
        import time
        from concurrent.futures import ThreadPoolExecutor
        from distributed import Client, wait

        def simulate_member(member):
            if member == 0:
                return 0.0
            time.sleep(2)
            return np.random.rand()
        """,
        f"""
        with ThreadPoolExecutor({1 if is_control else 4}) as pool:
            samples = set(pool.map(lambda _: dask.delayed(simulate_member)(9).compute(), range(4)))
        print('RESULT threads:', len(samples), 'distinct samples')
        """,
        "client = Client(n_workers=2, dashboard_address=None)",
        f"""
        first = client.compute([dask.delayed(simulate_member)(member) for member in range(4)])
        {"wait(first)" if is_control else "pass"}
        second = client.compute([dask.delayed(simulate_member)(member) for member in range(4)])
        print('RESULT Client:', len(set(client.gather(first[1:] + second[1:]))), 'distinct samples')
        """,
        "client.close()",
    ]
    return project.run_plain(cells), project.run_notebook(cells)


run_in(DaskProject, run_scenario, IS_CONTROL)
