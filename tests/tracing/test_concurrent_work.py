import pytest

from recell.formats.trace import ObservationKind

READERS = {
    "threads": "with concurrent.futures.ThreadPoolExecutor(4) as pool: result = list(pool.map(read, paths))",
    "fork": "with multiprocessing.get_context('fork').Pool(2) as pool: result = pool.map(read, paths)",
    "forkserver": "with multiprocessing.get_context('forkserver').Pool(2) as p: result = p.map(read, paths)",
    "joblib": "import joblib; result = joblib.Parallel(2)(map(joblib.delayed(read), paths))",
    "manager": "with multiprocessing.Manager() as m: result = list(m.list(list(map(read, paths))))",
}


@pytest.mark.parametrize("stage_writes", [True, False])
@pytest.mark.parametrize("reader", READERS)
def test_reads_by_pools_are_observed(process, directory, reader, stage_writes):
    for name in "abcd":
        (directory / name).write_text(name)
    process.execute(
        "import concurrent.futures, multiprocessing; read, paths = Path.read_text, [*map(Path, 'abcd')]"
    )
    execution = process.execute(READERS[reader], stage_writes)
    assert execution.result == list("abcd")
    assert {"./a", "./b", "./c", "./d"} <= set(execution.get_subjects(ObservationKind.FILE))
    assert execution.describe_changes() == []
    assert execution.trace.writes == []


def test_program_left_running_is_volatile(process):
    execution = process.execute("child = subprocess.Popen('cat', stdin=subprocess.PIPE)")
    assert execution.list_reasons() == ["left the program 'cat' running"]


def test_signals_do_not_make_a_file_appear_absent(process):
    process.execute("import signal; signal.signal(signal.SIGALRM, lambda *_: None)")
    probe = "result = all(os.path.exists('.') and os.access('.', os.R_OK) for _ in range(20_000))"
    assert process.execute(f"signal.setitimer(0, 0.001, 0.001); {probe}; signal.setitimer(0, 0)").result
