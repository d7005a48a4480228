import pytest

from tests.support.traced_process import TracedProcess


@pytest.mark.parametrize(
    "source",
    ["os.system('true')", "subprocess.run('true')", "import pyarrow.csv", "Path('t').write_text('1')"],
)
def test_task_that_cannot_be_accounted_for_is_volatile(directory, source):
    with TracedProcess(directory, RECELL_TRACER="audit") as process:
        assert "seccomp" in process.execute(source, stage_writes=True).trace.volatile_reasons[0]


def test_nested_tracer_falls_back(process):
    program = "from recell.tracing.tracer import start_tracer; print(start_tracer().fallback_reason)"
    assert (
        b"busy"
        in process.execute(f"result = subprocess.check_output([sys.executable, '-c', {program!r}])").result
    )
