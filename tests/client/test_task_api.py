"""Each test runs scripts against the shared cluster. COUNT logs an execution outside the engine."""

import textwrap

import pytest

from tests.support.notebooks import Project

DEFINITIONS = """
import recell

@recell.task
def square(x):
    COUNT("square")
    return x * x

@recell.task
def identity(value=None, **keywords):
    COUNT("identity")
    return keywords or value
"""


@pytest.fixture
def project(cluster, tmp_path):
    return Project(tmp_path)


def run_script(project, source, exit_code=0):
    path = project.write_file("script.py", DEFINITIONS + textwrap.dedent(source))
    process = project.run_python(path, exit_code=exit_code)
    return (process.stderr if exit_code else process.stdout).strip(), project.take_counts()[1]


def test_second_process_executes_only_new_arguments(project):
    assert run_script(project, "print(square.map(range(4)).result())") == ("[0, 1, 4, 9]", {"square": 4})
    assert run_script(project, "print(square.map([3, 4]).result())") == ("[9, 16]", {"square": 1})
    assert run_script(project, "print(square.submit(2).result(), square(5))") == ("4 25", {"square": 1})


def test_equal_upstream_result_stops_invalidation(project):
    run_script(project, "print(identity.map(square.map([2, 3])).result())")
    assert run_script(project, "print(identity.map(square.map([-2, 3])).result())") == (
        "[4, 9]",
        {"square": 1},
    )


def test_results_fetched_while_tasks_run_are_complete_or_raise(project):
    source = """
        import time
        from recell.formats.errors import ContentMissingError

        @recell.task
        def create_bytes(size):
            time.sleep(0.005)
            if size < 0:
                raise ContentMissingError("raised by the task", ())
            return bytes(size)

        sizes = [index * 1000 if index % 3 else index for index in range(60)]
        print(list(map(len, create_bytes.map(sizes).result())) == sizes)
        try:
            create_bytes.map([*sizes, -1]).result()
        except ContentMissingError as error:
            print(error)
    """
    assert run_script(project, source)[0] == "True\nraised by the task"


def test_refs_in_containers_arrive_as_values(project):
    output, _ = run_script(
        project,
        """
        refs = square.map(range(4))
        print(identity.submit({"all": refs, "pair": (refs[1], [refs[-1]]), "none": refs[:0]}).result())
        print(identity.submit(first=refs[2], reversed=refs[::-1], saved=recell.put("text")).result())
        """,
    )
    assert output.splitlines() == [
        "{'all': [0, 1, 4, 9], 'pair': (1, [9]), 'none': []}",
        "{'first': 4, 'reversed': [9, 4, 1, 0], 'saved': 'text'}",
    ]


def test_map_zips_like_the_builtin(project):
    output, _ = run_script(
        project,
        """
        import itertools
        add = recell.task(lambda a, b, offset: a + b + offset)
        print(add.map([1, 2, 3], itertools.count(10), offset=100).result(), square.map([]).result())
        print(add.map(square.map([1, 2, 3]), [5, 6], offset=0).result())
        """,
    )
    assert output.splitlines() == ["[111, 113, 115] []", "[6, 10]"]


@pytest.mark.parametrize("length", [4, 1_000_000])
def test_arguments_are_captured_at_submit(project, length):
    output, _ = run_script(
        project,
        f"""
        import numpy as np
        buffer = np.zeros({length})
        def refill_buffer():
            for value in (1, 2):
                buffer[:] = value
                yield buffer
        refs = identity.map(refill_buffer())
        buffer[:] = 9
        print([float(array.mean()) for array in refs.result()])
        """,
    )
    assert output == "[1.0, 2.0]"


def test_exception_has_remote_traceback_and_siblings_stay_saved(project):
    source = """
        @recell.task
        def invert(x):
            COUNT("invert")
            return 1 / x
        refs = invert.map([1, 0, 2])
        refs.wait()
        identity.submit(refs).result()
    """
    errors, counts = run_script(project, source, exit_code=1)
    assert all(text in errors for text in ("return 1 / x", "ZeroDivisionError", "In task invert(0)"))
    assert counts == {"invert": 3}
    assert run_script(project, source, exit_code=1)[1] == {"invert": 1}


def test_failure_reaches_the_end_of_a_long_chain(project):
    source = """
        ref = square.submit("text")
        for _ in range(2000):
            ref = square.submit(ref)
        ref.result()
    """
    errors, counts = run_script(project, source, exit_code=1)
    assert "TypeError" in errors
    assert counts == {"square": 1}


def test_unserializable_argument_is_named(project):
    errors, counts = run_script(project, "identity.submit(rows=(x for x in 'ab')).result()", exit_code=1)
    assert "Argument 'rows' of identity" in errors
    assert "generator" in errors
    assert counts == {"identity": 1}


def test_version_changes_identity_but_scheduling_options_do_not(project):
    source = "print(recell.task(square.function, {}).submit(3).result())"
    assert run_script(project, source.format("retries=0")) == ("9", {"square": 1})
    assert run_script(project, source.format("retries=2, timeout=600")) == ("9", {})
    assert run_script(project, source.format("version='2'")) == ("9", {"square": 1})
    assert run_script(project, source.format("cache=False")) == ("9", {"square": 1})


def test_file_travels_by_content(project):
    source = """
        import pathlib, tempfile
        @recell.task
        def convert(file):
            COUNT("convert")
            with tempfile.TemporaryDirectory() as directory:
                output = pathlib.Path(directory, "output", "nested")
                output.mkdir(parents=True)
                (output / "upper.txt").write_text(pathlib.Path(file).read_text().upper())
                return recell.File(output.parent)
        result = convert.submit(recell.File("input.txt")).result()
        print(pathlib.Path(result, "nested/upper.txt").read_text()[:3])
    """
    project.write_file("input.txt", "abc" * 1_000_000)
    assert run_script(project, source) == ("ABC", {"convert": 1})
    assert run_script(project, source) == ("ABC", {})
    project.write_file("input.txt", "xyz")
    assert run_script(project, source) == ("XYZ", {"convert": 1})


def test_digest_depends_only_on_the_value(project):
    output, _ = run_script(
        project, "print(square.submit(3).digest, recell.put(9).digest, recell.put(8).digest)"
    )
    computed, saved, other = output.split()
    assert computed == saved != other


def test_task_output_is_replayed_on_a_hit(project):
    source = "recell.task(lambda x: (COUNT('task'), print('tile', x))).map([1, 2]).result()"
    assert run_script(project, source) == ("tile 1\ntile 2", {"task": 2})
    assert run_script(project, source) == ("tile 1\ntile 2", {})


def test_script_waits_for_its_tasks_at_exit(project):
    run_script(project, "import pathlib; recell.task(pathlib.Path('out.txt').write_text).submit('done')")
    assert (project.directory / "out.txt").read_text() == "done"


THREAD_STARTS = {
    "thread": "threading.Thread(target=use_tasks).start()",
    "timer": "threading.Timer(0.5, use_tasks).start()",
    "main thread joined": "main = threading.main_thread(); "
    "threading.Thread(target=lambda: (main.join(), use_tasks())).start()",
    "pool": "pool = ThreadPoolExecutor(); pool.submit(lambda: (time.sleep(0.5), use_tasks()))",
    "idle pool": "pool = ThreadPoolExecutor(); pool.submit(int); threading.Timer(0.5, use_tasks).start()",
}


@pytest.mark.parametrize("is_connected", [False, True])
@pytest.mark.parametrize("start", THREAD_STARTS)
def test_thread_uses_tasks_after_the_main_thread_ends(project, start, is_connected):
    source = f"""
        import pathlib, threading, time
        from concurrent.futures import ThreadPoolExecutor

        def use_tasks():
            print(len(identity.submit(bytes(300_000)).result()), square.submit(3).result())
            recell.task(pathlib.Path("out.txt").write_text).submit("done")

        {"square.submit(2).result()" if is_connected else ""}
        {THREAD_STARTS[start]}
    """
    assert run_script(project, source)[0] == "300000 9"
    assert (project.directory / "out.txt").read_text() == "done"


def test_nested_task_inputs_belong_to_the_outer_task(project):
    source = """
        read = recell.task(lambda path: (COUNT("read"), open(path).read())[1])
        print(recell.task(lambda: read.map(["a.txt", "b.txt"]).result()).submit().result())
    """
    project.write_file("a.txt", "1")
    project.write_file("b.txt", "2")
    assert run_script(project, source) == ("['1', '2']", {"read": 2})
    project.write_file("b.txt", "3")
    assert run_script(project, source) == ("['1', '3']", {"read": 1})


def test_split_gives_one_ref_per_output(project):
    source = """
        divide = recell.task(lambda x: [recell.put(part) for part in divmod(x, 5)])
        print(square.map(divide.submit(17).split(2)).result())
    """
    assert run_script(project, source)[0] == "[9, 4]"


def test_script_reports_only_the_failures_that_it_never_read(project):
    source = """
        import contextlib
        recell.task(lambda x: 1 / x, name="invert").map([0, 1])
        with contextlib.suppress(ValueError):
            identity.map(recell.task(int).map(["a", "b"])).result()
        """
    stderr = project.run_python(project.write_file("script.py", DEFINITIONS + textwrap.dedent(source))).stderr
    assert "1 call(s) of invert failed" in stderr and "ZeroDivisionError" in stderr
    assert "ValueError" not in stderr


def test_submit_loop_captures_each_change_of_globals_and_environment(project):
    output, _ = run_script(
        project,
        """
        import os
        offsets = [0]
        add = recell.task(lambda x, *, scale: (x + offsets[0]) * scale * int(os.environ["TEST_SIGN"]))
        refs = []
        for offset, scale, sign in [(0, 1, "1"), (0, 2, "1"), (5, 2, "1"), (5, 2, "-1")]:
            offsets[0], os.environ["TEST_SIGN"] = offset, sign
            refs.append(add.submit(1, scale=scale))
        print([ref.result() for ref in refs])
        """,
    )
    assert output == "[1, 2, 12, -12]"


def test_keyword_of_submit_and_of_map_give_the_same_fingerprint(project):
    run_script(project, "identity.submit(1, scale=2)")
    assert run_script(project, "identity.map([1, 2], scale=2)")[1] == {"identity": 1}


def test_results_are_unshared_and_in_order_however_they_are_read(project):
    run_script(
        project,
        """
        import numpy
        sizes = [1, 300, 300, 20_000, 300_000, 300] * 3 + [2_000] * 1_100
        refs = recell.task(lambda size: numpy.arange(size)).map(sizes)
        for values in (refs.result(), (ref.result() for ref in refs), (ref.result() for ref in refs[:9])):
            for size, value in zip(sizes, values):
                assert numpy.array_equal(value, numpy.arange(size))
                value += 1
        """,
    )


def test_task_can_set_a_variable_for_its_nested_task(project):
    source = """
        import os

        @recell.task
        def read_variable():
            COUNT("inner")
            return os.environ["TEST_MEMBER"]

        @recell.task
        def set_variable():
            os.environ["TEST_MEMBER"] = "r1"
            return read_variable.submit().result()

        print(set_variable.submit().result())
        """
    assert [run_script(project, source) for _ in range(2)] == [("r1", {"inner": 1}), ("r1", {})]
