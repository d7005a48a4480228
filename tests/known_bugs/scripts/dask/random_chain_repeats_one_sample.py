"""The calls of a stochastic simulation share samples, so a Markov chain stops moving.

Trigger: one graph applies a function that draws unseeded random numbers 200 times in a row, with `delayed` and
with `map_blocks`. Each step adds 1 with probability 0.5. Once a step returns its input unchanged, every later
step reuses that result: the total is near 0 instead of about 100. A note about "identical calls" is printed,
but the manual promises each call its own sample, "also over equal blocks". The control passes the step number.

Cause: `client/samples.py:SampleRanks` separates calls with equal input values only within one batch, and
`client/dask/submission.py:_submit_stages` makes one batch per depth. `planning/stages.py:_build_opaque_stage`
counts occurrences by input stage, not by input value, so calls at different depths get one fingerprint.
"""

from harness import run_case


def run_scenario(project, is_control):
    argument = "index" if is_control else "None"
    cells = [
        """
        def advance_state(state, step):
            return state + int(np.random.rand() < 0.5)

        def describe_total(total):
            return 'between 50 and 150' if 50 <= total <= 150 else total
        """,
        f"""
        state = 0
        for index in range(200):
            state = dask.delayed(advance_state)(state, {argument})
        print('RESULT delayed total:', describe_total(state.compute()))
        """,
        f"""
        array = da.zeros(4, dtype=int)
        for index in range(200):
            array = array.map_blocks(advance_state, {argument}, meta=np.array((), int))
        print('RESULT map_blocks total:', describe_total(array.compute()[0]))
        """,
    ]
    return project.run_plain(cells), project.run_notebook(cells)


if __name__ == "__main__":
    run_case(run_scenario)
