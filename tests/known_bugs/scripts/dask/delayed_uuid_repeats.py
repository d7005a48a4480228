"""`dask.delayed(uuid.uuid4)()` gives the same UUID in every `compute()`.

Trigger: `uuid.uuid4`, `secrets.token_hex` or `os.urandom` is itself the delayed function. The control wraps each
in a lambda.

Cause: `tracing/library_state/entropy.py:_read_directly` and `_read_for_generator` ignore entropy whose calling
module is recell, and the caller of a delayed function is `client/dask/graph/expressions.py`.
"""

from harness import run_case


def run_scenario(project, is_control):
    function = "lambda *items: function(*items)" if is_control else "function"
    cells = [
        "import secrets, uuid",
        f"""
        for function, *arguments in [(uuid.uuid4,), (secrets.token_hex,), (os.urandom, 16)]:
            samples = {{dask.delayed({function})(*arguments).compute() for _ in range(4)}}
            print('RESULT', function.__name__, len(samples), 'distinct of 4')
        """,
    ]
    return project.run_plain(cells), project.run_notebook(cells)


if __name__ == "__main__":
    run_case(run_scenario)
