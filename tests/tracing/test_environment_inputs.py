import os
import shutil
import subprocess

import msgspec
import pytest

from recell.formats.errors import InvalidInputError
from recell.formats.trace import ObservationKind
from recell.tracing.view import capture_view, hash_settings
from tests.support.traced_process import TracedProcess


def describe_changes(execution, **variables):
    environ = {**execution.view.environ, **variables}
    return execution.describe_changes(msgspec.structs.replace(execution.view, environ=environ))


@pytest.mark.parametrize(
    "source",
    [
        "os.getenv('REGION')",
        "'REGION' in os.environ",
        "os.environb.get(b'REGION')",
        "dict(os.environ)",
        "import ctypes; ctypes.CDLL(None).getenv(b'REGION')",
        "os.system('echo $REGION')",
        "subprocess.run([sys.executable, '-Ic', 'import os; os.environ.get(\"REGION\")'])",
        "subprocess.run(['sh', 'script.sh'])",
        "subprocess.run(['sh', 'job.slurm'])",
        "os.system('cat job.slurm | sh')",
        "os.system('sh long')",
        "os.system(': ' + 'x' * 9000 + '; echo $REGION')",
        "subprocess.run(['sh', '-c', 'eval ${400}', *'x' * 400, 'echo $REGION'])",
        "os.system('echo $((REGION + 1))')",
        "subprocess.run(['bash', '-c', 'name=REGION; echo ${!name}'])",
        "subprocess.run(['bash'], input=b'names=(REGION); echo ${!names[0]:-none}')",
        "subprocess.run(['bash'], input=b'echo ${!REG*}')",
        "subprocess.run(['sh'], input=b'echo $REGION')",
        "with subprocess.Popen(['sh'], stdin=-1, text=True) as sh: print('echo $REGION', file=sh.stdin)",
        "import joblib; joblib.Parallel(2)([(lambda: os.getenv('REGION'), (), {})])",
        "os.waitpid(os.fork() or os._exit(bool(os.getenv('REGION'))), 0)",
    ],
)
def test_variable_read_is_an_input_and_the_login_is_not(process, directory, source):
    (directory / "script.sh").write_text("echo ${REGION}")
    (directory / "job.slurm").write_text("echo ${REGION}")
    (directory / "long").write_text(": padding\n" * 150_000 + "echo ${REGION}")
    execution = process.execute(source)
    assert describe_changes(execution, USER="colleague", RECELL_HOME="/elsewhere") == []
    assert describe_changes(execution, REGION="arctic")


@pytest.mark.parametrize(
    ("source", "name"),
    [
        ("os.system('echo $SLURM_PROCID')", "SLURM_PROCID"),
        ("subprocess.run(['sh'], input=b'echo $USER')", "USER"),
        ("os.system('ls ~/limits')", "HOME"),
        ("os.system('sh job')", "HOME"),
        *(
            (f"import string; string.Template('${name}').safe_substitute(dict(os.environ))", name)
            for name in ("HISTORICAL", "TERMINAL_VELOCITY", "TEMPERATURE_PROXY", "OCEAN_COLOR_BAND", "LCL")
        ),
    ],
)
def test_variable_that_resembles_a_session_variable_is_an_input(process, directory, source, name):
    (directory / "job").write_text("cat ~/limits/heat.txt")
    assert describe_changes(process.execute(source), **{name: "/changed"})


def test_comments_and_data_make_no_session_variable_or_time_an_input(process, directory):
    (directory / "count.sh").write_text("# Run ~/count.sh as $USER; see getmtime\nwc -l < notes.csv")
    (directory / "notes.csv").write_text("~/raw,$USER")
    execution = process.execute("os.system('sh count.sh')")
    os.utime(directory / "notes.csv", (1, 1))
    assert describe_changes(execution, HOME="/elsewhere", USER="colleague") == []


def test_array_keys_and_the_last_process_id_are_no_indirect_expansions(process):
    execution = process.execute("subprocess.run(['bash', '-c', 'a=(1); echo ${!a[@]} ${!a[*]} ${!}'])")
    assert describe_changes(execution, REGION="arctic") == []


def test_restored_variable_is_an_input(directory):
    source = (
        "value = os.environb._data[b'REGION']; os.environb[b'REGION'] = b'1'; os.environb[b'REGION'] = value"
    )
    with TracedProcess(directory, REGION="alps") as process:
        assert describe_changes(process.execute(f"{source}; os.getenv('REGION')"), REGION="andes")


def test_variable_set_before_it_is_read_is_not_an_input(process):
    assert process.execute("os.environ['REGION'] = 'arctic'; os.environ['REGION']").log is None


def test_loop_variable_is_not_an_input_of_installed_programs(process):
    assert describe_changes(process.execute("os.system('bash -c true')"), **dict.fromkeys("CINX", "1")) == []


def test_values_are_not_recorded(directory):
    with TracedProcess(directory, TOKEN="dummy-secret") as process:
        execution = process.execute("os.environ['TOKEN']")
    assert execution.get_subjects(ObservationKind.ENVIRONMENT_VARIABLE) == ["TOKEN"]
    assert b"dummy-secret" not in msgspec.msgpack.encode(execution.trace)


def test_program_is_identified_by_content_wherever_the_search_path_finds_it(directory, tmp_path):
    for name, text in [("first", "1"), ("copy", "1"), ("upgraded", "2")]:
        (tmp_path / name).mkdir()
        (tmp_path / name / "regrid").write_text(f"#!/bin/sh\necho {text}")
        (tmp_path / name / "regrid").chmod(0o755)
    with TracedProcess(directory, PATH=f"{os.defpath}:{tmp_path}/first") as process:
        execution = process.execute("subprocess.run(['regrid'], check=True)")
    assert describe_changes(execution, PATH=f"{tmp_path}/copy") == []
    assert describe_changes(execution, PATH=f"{tmp_path}/upgraded") == ["program regrid"]
    assert describe_changes(execution, REGRID_METHOD="bilinear") == ["environment variable REGRID_*"]


@pytest.mark.skipif(not shutil.which("cc"), reason="cc is not installed")
def test_compiled_program_depends_on_its_shared_libraries_and_the_variables_that_they_name(
    directory, tmp_path
):
    def compile_source(source, *options):
        subprocess.run(["cc", "-xc", "-", *options], input=source, text=True, cwd=directory, check=True)

    def compile_library(offset):
        source = f'char *getenv(const char *); int run(void) {{ return !getenv("SCENARIO") + {offset}; }}'
        compile_source(source, "-shared", "-fPIC", "-o", libraries / "libmodel.so")

    (libraries := tmp_path / "system").mkdir()
    compile_library(0)
    compile_source(
        "int run(void); int main() { run(); }", f"-L{libraries}", "-lmodel", f"-Wl,-rpath,{libraries}"
    )
    with TracedProcess(directory, RECELL_IGNORE_PATHS=str(libraries)) as process:
        execution = process.execute("subprocess.run(['./a.out'], check=True)")
    assert describe_changes(execution, UNRELATED="1") == []
    assert describe_changes(execution, SCENARIO="1") == ["environment variable SCENARIO"]
    assert describe_changes(execution, MODEL_GRID="1") == ["environment variable MODEL_GRID"]
    compile_library(1)
    assert describe_changes(execution) == ["shared libraries of a.out"]


@pytest.mark.parametrize(
    "source", ["import locale; locale.setlocale(locale.LC_ALL, '')", "os.system('date')"]
)
def test_locale_is_an_input_of_work_that_adopts_it(process, source):
    assert describe_changes(process.execute(source), LANG="fr_FR") == ["environment variable LANG"]


def test_settings_cover_the_time_zone_but_not_the_location(directory, tmp_path, monkeypatch):
    monkeypatch.chdir(directory)
    digest = hash_settings(capture_view(directory))
    monkeypatch.chdir(tmp_path)
    assert hash_settings(capture_view(tmp_path)) == digest
    monkeypatch.setenv("TZ", "Pacific/Chatham")
    assert hash_settings(capture_view(tmp_path)) != digest


@pytest.mark.parametrize("roots", ["/data", "era5=", "a/b=/data", "..=/data", "a=/x:a=/y"])
def test_malformed_data_roots_are_refused(roots, directory, monkeypatch):
    monkeypatch.setenv("RECELL_DATA_ROOTS", roots)
    with pytest.raises(InvalidInputError, match="RECELL_DATA_ROOTS"):
        capture_view(directory)
