"""The date is an input of the work that computes with it, and of no other."""

import os
import shutil

import pytest

from tests.support.bundles import create_partner, run_json, start_saving_kernel
from tests.support.dates import set_local_date
from tests.support.kernels import start_kernel
from tests.support.notebooks import Project

IMPORTS = (
    "import dataclasses, datetime, logging, time\nfrom datetime import date\nfrom time import strftime\n"
    "import numpy as np\nimport pandas as pd\nimport recell\nimport helpers"
)
HELPERS = (
    "import datetime\n"
    "def get_today():\n    today = datetime.date.today()\n    return today\n"
    "def log(text):\n    print(f'{get_today()} {text}')\n"
)
# Each gives today's local date, as a value whose text starts with YYYY-MM-DD.
READINGS = [
    "date.today()",
    "datetime.datetime.now()",
    "datetime.datetime.today()",
    "datetime.datetime.fromtimestamp(time.time())",
    "strftime('%Y-%m-%d')",
    "date(*time.localtime()[:3])",
    "pd.Timestamp.now()",
    "pd.Timestamp('today')",
    "pd.to_datetime('today')",
    "pd.date_range(end=keyword, periods=1)[0]",
    "np.datetime64('today')",
    "np.datetime64(keyword)",
    "helpers.get_today()",
    "(lambda: date.today())()",
    "date.fromtimestamp(time.time() + 0 * len(keyword))",
    "pd.to_datetime(pd.Series([None, '2020-01-01']).fillna(keyword[:]), format='ISO8601')[0]",
    "__import__('subprocess').check_output(['date', '+%F', *keyword[:0]], text=True)",
    "Settings().end",
]


@pytest.fixture
def project(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("helpers.py", HELPERS)
    set_local_date(project, is_next_day=False)
    return project


def test_cell_that_computes_with_the_date_executes_once_a_day(project):
    definitions = (
        "keyword = 'today'\ndef show(value): print(max([str(value)[:10]]))\n"
        "@dataclasses.dataclass\nclass Settings:\n"
        "    end: date = dataclasses.field(default_factory=date.today)"
    )
    cells = [IMPORTS, definitions, *(f"show({reading})" for reading in READINGS)]
    project.run(cells)
    assert project.run().executed == []
    expected = set_local_date(project, is_next_day=True)
    result = project.run()
    assert dict(zip(READINGS, result.texts[2:], strict=True)) == dict.fromkeys(READINGS, f"{expected}\n")
    assert result.executed == list(range(3, len(cells) + 1))
    assert result.get_reason(3).startswith("the date (was ")


def test_stamps_and_timers_are_restored(project):
    stamps = [f"print({reading})" for reading in READINGS if "keyword" not in reading][:-1]
    cells = [
        IMPORTS,
        *(stamp for stamp in stamps if "localtime" not in stamp),
        "helpers.log('started')\nstart = datetime.datetime.now()\ntimer = time.time()",
        "%%time\n\nprint(\n    datetime.datetime\n    .now()\n)\nend = datetime.datetime.now()",
        "durations = [end - start, datetime.datetime.now() - start, time.time() - timer]",
        "import json\nresult = {'total': 1, 'created': datetime.datetime.now().isoformat()}",
        "with open('provenance.json', 'w') as file: json.dump(result, file)\nprint(result['total'] + 1)",
        "parsed = pd.to_datetime(['2020-01-01 12:00']), np.datetime64('2020-01-01', 'D')",
    ]
    project.run(cells)
    set_local_date(project, is_next_day=True)
    result = project.run()
    assert (result.executed, result.report["notices"]) == ([], [])


def test_unix_time_minus_a_variable_is_an_input_only_for_an_age(project):
    cells = [
        "import time\nMAX_AGE = 86400\nlast = 0\nstart = time.time()",
        "cutoff = time.time() - MAX_AGE",
        "def get_cutoff(age): return time.time() - age\nother_cutoff = get_cutoff(3600)",
        "durations = time.time() - start, time.time() - last",
    ]
    project.run(cells)
    set_local_date(project, is_next_day=True)
    assert project.run().executed == [2, 3]


def test_unix_time_minus_an_attribute_or_item_is_an_input_only_for_an_age(project):
    project.write_file("config.py", "MAX_AGE = 86400")
    cells = [
        "import time, types, config\nCONFIG = {'ages': [3600], 'start': time.time()}\n"
        "options = types.SimpleNamespace(age=600, start=time.time())",
        "first = time.time() - config.MAX_AGE",
        "second = time.time() - CONFIG['ages'][0]",
        "third = time.time() - options.age",
        "durations = time.time() - CONFIG['start'], time.time() - options.start",
    ]
    project.run(cells[:1])
    project.run(cells)
    set_local_date(project, is_next_day=True)
    assert project.run().executed == [2, 3, 4]


@pytest.mark.parametrize(
    ("reading", "use", "is_input"),
    [
        ("cutoff = time.time() - get_age()", "", True),
        ("cutoff = time.time() - options.limit", "", True),
        ("now = time.time()", "cutoff = now - options.age", True),
        ("times = {'now': time.time()}", "cutoff = times['now'] - 3600", True),
        ("times = [time.time()]", "cutoff = times[0] - 24 * 3600", True),
        ("options.now = time.time()", "cutoff = options.now - 3600", True),
        ("times = {'start': time.time()}", "end = time.time()\nprint(end - times['start'])", False),
        (
            "options.start = time.time()",
            "print(time.time() - options.start, time.time() - float(options.start))",
            False,
        ),
        ("times = []\ntimes.append(time.time())", "print(time.time() - times[0])", False),
    ],
)
def test_stored_unix_time_is_an_input_if_an_age_is_subtracted(project, reading, use, is_input):
    definitions = "class Options:\n    age = 600\n    limit = property(lambda self: 600)\noptions = Options()"
    project.run([f"import time\ndef get_age(): return 600\n{definitions}", reading, use or "1"])
    set_local_date(project, is_next_day=True)
    executed = project.run().executed
    assert 2 in executed if is_input else executed == []


def test_unix_time_is_an_input_only_if_a_later_cell_computes_a_date(project):
    cells = [
        "import datetime, time",
        "t0 = time.time()",
        "now = time.time()",
        "t1 = time.time()\nprint(time.time() - t0, t1 - t0, time.ctime(t0))",
    ]
    project.run(cells)
    expected = set_local_date(project, is_next_day=True)
    assert project.run().executed == []
    result = project.run([*cells, "print(max([datetime.date.fromtimestamp(now)]))"])
    assert (result.executed, result.texts[-1]) == ([3, 5], f"{expected}\n")


def test_timer_of_a_local_module_is_restored(project):
    project.write_file(
        "timing.py",
        "from datetime import datetime\nSTART = datetime.now()\n"
        "class Timer:\n    def __enter__(self): self.start = datetime.now()\n"
        "    def __exit__(self, *_): print(datetime.now() - self.start, datetime.now() - START)",
    )
    project.run(["import timing", "with timing.Timer(): total = 1"])
    set_local_date(project, is_next_day=True)
    assert project.run().executed == []


def test_unix_time_is_followed_into_a_function_of_a_local_module(project):
    project.write_file(
        "timing.py",
        "import time\ndef report(start): print(time.time() - start)\n"
        "def get_cutoff(end, age): return end - age\n"
        "def restart(start):\n    report(start)\n    print(time.time() - start)\n    return start",
    )
    cells = [
        "import time, timing\nfrom timing import report",
        "first = time.time()\ntiming.report(first)",
        "second = time.time()",
        "report(start=second)",
        "def work():\n    start = time.time()\n    report(start)\nwork()",
        "def wait(deadline):\n    while time.time() < deadline: pass",
        "wait(time.time() + 0.01)",
        "cutoff = timing.get_cutoff(time.time(), 86400)",
        "end = abs(timing.restart(time.time()))",
    ]
    project.run(cells)
    set_local_date(project, is_next_day=True)
    assert project.run().executed == [8, 9]


def test_printed_time_of_day_is_restored_until_a_later_cell_computes_with_it(project):
    cells = ["from datetime import datetime", "started = datetime.now().time()\nprint(started)"]
    project.run(cells)
    assert project.run().executed == []
    project.run([*cells, "print(started.hour < 12)"])
    assert 2 in project.run().executed


def test_stamp_becomes_an_input_when_a_later_cell_computes_with_it(project):
    cells = [IMPORTS, "today = date.today()", "print('run of', today)"]
    project.run(cells)
    expected = set_local_date(project, is_next_day=True)
    assert project.run().executed == []
    plan = run_json(project, "plan", project.notebook_path, "--name", project.name)
    assert {cell["status"] for cell in plan["cells"]} == {"restore"}
    result = project.run([*cells, "print(today.toordinal() + 0)"])
    assert (result.executed, result.texts[-1]) == ([2, 3, 4], f"{expected.toordinal()}\n")


def test_date_that_a_local_module_reads_at_import_is_an_input(project):
    project.write_file("settings.py", "import datetime\nTODAY = datetime.date.today()")
    project.run(["import settings", "unrelated = 1", "print(settings.TODAY)"])
    expected = set_local_date(project, is_next_day=True)
    result = project.run()
    assert (result.executed, result.texts[-1]) == ([1, 3], f"{expected}\n")


def test_restored_cell_says_which_time_of_day_it_keeps(project):
    project.run([IMPORTS, "print(datetime.datetime.now().day < 12)", "print(date.today().day < 12)"])
    (notice,) = project.run().report["notices"]
    assert notice.startswith(
        f"Cell 2 keeps the time that it read at {set_local_date(project, is_next_day=False)} 1"
    )


def test_cell_that_computes_with_the_time_of_day_executes_every_time(project):
    cells = [
        "from datetime import datetime, timedelta",
        "end = datetime.now()",
        "print(end)",
        "lines = !date -d '6 hours ago' +%s",
        "!date",
    ]
    project.run(cells)
    assert project.run().executed == [4]
    cells.append("cutoff = end - timedelta(hours=6)\nprint(cutoff.timestamp() + 0)")
    first, second = project.run(cells), project.run()
    assert first.executed == second.executed == [2, 3, 4, 6]
    assert first.texts[-1] != second.texts[-1]


def test_function_of_a_process_pool_is_judged_like_any_other(project):
    cells = [
        "import datetime, joblib, time",
        "def work(index):\n    start = time.time()\n    print(datetime.datetime.now(), time.time() - start)",
        "results = joblib.Parallel(2)(joblib.delayed(work)(index) for index in range(2))",
    ]
    project.run(cells)
    set_local_date(project, is_next_day=True)
    assert project.run().executed == []
    cells[1] = "def work(index): return datetime.date.today()"
    project.run([*cells, "print(results[0])"])
    expected = set_local_date(project, is_next_day=False)
    assert project.run().texts[-1] == f"{expected}\n"


def test_only_a_task_that_computes_with_the_date_executes_again(tmp_path, create_cluster):
    cluster, project = create_cluster(stores=1, workers=1), Project(tmp_path)
    project.environment["RECELL_CLUSTER"] = str(cluster.cluster_file)
    project.write_file("helpers.py", HELPERS)
    project.write_file("settings.py", "import datetime\nTODAY = datetime.date.today()")
    cells = [
        IMPORTS + "\ndef log(text): print(text)",
        "@recell.task\ndef stamp(index):\n    COUNT('stamp')\n    helpers.log(index)\n"
        "    log(f'{date.today()}')\n"
        "    start = datetime.datetime.now()\n    return datetime.datetime.now() - start",
        "@recell.task\ndef select(index):\n    COUNT('select')\n    return str(helpers.get_today())",
        "@recell.task\ndef load(index):\n    COUNT('load')\n    import settings\n"
        "    return str(settings.TODAY)",
        "@recell.task\ndef record(index):\n    COUNT('record')\n    import json\n"
        "    result = {'index': index, 'created': datetime.datetime.now().isoformat()}\n"
        "    with open(f'{index}.json', 'w') as file: json.dump(result, file)\n"
        "    lines = []\n    lines.append(strftime('%F %T done'))\n    return result, lines",
        "@recell.task\ndef label(index):\n    COUNT('label')\n    return {'day': date.today().isoformat()}",
        "record.map(range(2)).result(), label.map(range(2)).result()",
        "stamp.map(range(2)).result()\nprint(*select.map(range(2)).result(), *load.map(range(2)).result())",
    ]
    set_local_date(project, is_next_day=False)
    project.run(cells)
    cluster.kill_nodes("worker-0")  # The C library reads a zone file once.
    cluster.start_nodes("worker-0")
    expected = set_local_date(project, is_next_day=True)
    result = project.run()
    assert result.counts == {"label": 2, "select": 2, "load": 2}
    assert result.texts[-1].split()[-4:] == [str(expected)] * 4


def test_task_that_read_the_date_before_midnight_executes_once(project):
    zone_path = shutil.copy(project.environment["TZ"][1:], project.log_directory / "yesterday")
    yesterday = set_local_date(project, is_next_day=False)
    set_local_date(project, is_next_day=True)
    task = (
        "@recell.task\ndef select():\n    COUNT('select')\n"
        f"    with unittest.mock.patch.dict(os.environ, TZ=':{zone_path}'):\n"
        "        time.tzset()\n        today = datetime.date.today()\n"
        "    time.tzset()\n    return today"
    )
    result = project.run(
        ["import datetime, os, time, unittest.mock, recell", task, "print(select.submit().result())"]
    )
    assert (result.counts, result.texts[-1]) == ({"select": 1}, f"{yesterday}\n")


def test_import_keeps_the_authors_date_only_while_inputs_are_absent(project, create_cluster, tmp_path):
    project.write_file("data/value.txt", "1")
    cells = [
        "from datetime import date",
        "print(open('data/value.txt').read(), date.today().toordinal() + 0)",
    ]
    expected_texts = project.run(cells).texts
    partner = create_partner(project, create_cluster(stores=1, workers=1))
    today = set_local_date(partner, is_next_day=True)
    project.run_command("export", project.name, tmp_path / "bundle")
    partner.run_command("import", tmp_path / "bundle", "--name", partner.name, "-o", partner.directory)
    result = partner.run()
    assert (result.executed, result.texts) == ([], expected_texts)
    assert "the author's date" in result.process.stderr
    partner.write_file("data/value.txt", "1")
    assert partner.run().texts[-1] == f"1 {today.toordinal()}\n"


def test_kernel_follows_a_reading_through_the_saved_notebook(project):
    cells = ["import datetime", "COUNT('timer'); start = datetime.datetime.now()", "print(start)"]
    cells += ["COUNT('cutoff'); today = datetime.date.today()", "ordinal = today.toordinal() + 0"]
    for is_next_day, expected in ((False, {"timer": 1, "cutoff": 1}), (True, {"cutoff": 1})):
        set_local_date(project, is_next_day=is_next_day)
        with start_saving_kernel(project) as run_cells:
            run_cells([project._expand_counts(cell) for cell in cells])
        assert project.take_counts()[1] == expected


def test_kernel_says_when_an_unsaved_cell_computes_with_an_earlier_date(project):
    cells = ["import datetime", "today = datetime.date.today()", "print(today)"]
    with start_saving_kernel(project) as run_cells:
        run_cells(cells)
    set_local_date(project, is_next_day=True)
    variables = {"JPY_SESSION_NAME": str(project.notebook_path), "RECELL_NAME": project.name}
    with start_kernel(project.directory, os.environ | project.environment | variables) as kernel:
        executions = [
            str(kernel.collect_execution(kernel.send_cell(source, f"cell-{index}")))
            for index, source in enumerate([*cells, "today.toordinal() + 0"])
        ]
    assert ["which cell [2] restored" in text for text in executions] == [False, False, False, True]


def test_clock_functions_behave_as_in_plain_python(project):
    project.check(
        [
            IMPORTS + "\nimport pickle",
            "class Formatter(logging.Formatter): converter = time.gmtime\n"
            "clock, today = time.time, date.today",
            "print(Formatter().converter(0)[:3], clock is time.time, type(today()))",
            "print(pickle.loads(pickle.dumps([strftime, today])) == [strftime, date.today])",
            "try: np.datetime64('never')\nexcept ValueError as error: print(error)\nnp.datetime64(1, 'D')",
        ]
    )


def test_time_machine_sets_the_clock(project):
    pytest.importorskip("time_machine")
    travel = (
        "with time_machine.travel(10**9, tick=False):\n"
        "    print(time.time(), datetime.datetime.now().year, date.today().year, strftime('%Y'))"
    )
    result = project.run([IMPORTS, "import time_machine", travel, "print(time.time() > 10**9)"])
    assert result.texts[2:] == ["1000000000.0 2001 2001 2001\n", "True\n"]


@pytest.mark.parametrize(
    "cells",
    [
        ["import numpy as np", "print(np.array(['today'], dtype='datetime64[D]')[0].item().toordinal() + 0)"],
        [
            "import datetime, subprocess",
            "cutoff = int(subprocess.check_output(['date', '+%s'])) - 86400",
            "print(datetime.date.fromtimestamp(cutoff).toordinal() + 1)",
        ],
        [
            "import helpers, joblib",
            "dates = joblib.Parallel(2)(joblib.delayed(helpers.get_today)() for _ in range(2))",
            "print(dates[0].toordinal() + 0)",
        ],
        [
            "import datetime, time, types\ntimer = types.SimpleNamespace()\nalias = timer",
            "timer.start = time.time()\nprint(time.time() - timer.start)",
            "days = range(730_000, 760_000)\n"
            "starts = {day: time.mktime(datetime.date.fromordinal(day).timetuple()) for day in days}\n"
            "print(max(day for day in days if starts[day] <= alias.start))",
        ],
        [
            "import datetime, time",
            "start = time.time()\nprint(time.time() - start)\nif start < 0: start = 0",
            "days = range(730_000, 760_000)\n"
            "starts = {day: time.mktime(datetime.date.fromordinal(day).timetuple()) for day in days}\n"
            "print(max(day for day in days if starts[day] <= start))",
        ],
    ],
    ids=["numpy array", "date command", "module in a pool", "timer with an alias", "rebound timer"],
)
def test_indirect_date_reading_is_an_input(project, request, cells):
    assert project.run(cells).texts[-1] == f"{set_local_date(project, is_next_day=False).toordinal()}\n"
    expected = set_local_date(project, is_next_day=True)
    result = project.run()
    request.applymarker(pytest.mark.xfail(strict=True, reason="the date is not recorded as an input"))
    assert result.texts[-1] == f"{expected.toordinal()}\n"


@pytest.mark.parametrize(
    ("cells", "is_next_day"),
    [
        (["helpers.log(datetime.datetime.now().time())"], False),
        (["attrs = {}\nattrs['created'] = datetime.datetime.now() - datetime.timedelta(hours=5)"], False),
        (["def work(): return 1, time.time()\ntotal, end = work()", "print(time.time() - end)"], True),
        (['!echo "$(date +%F) started"'], True),
        (
            [
                "class Tree:\n    def query(self, points): return points\ntree, points = Tree(), [1]",
                "today = date.today()\nprint(today)",
                "print(tree.query(points))",
            ],
            True,
        ),
    ],
    ids=["logged time", "shifted stamp", "returned timer", "date command", "unrelated query"],
)
def test_reading_that_is_only_reported_is_restored(project, request, cells, is_next_day):
    project.run([IMPORTS, *cells])
    set_local_date(project, is_next_day=is_next_day)
    result = project.run()
    request.applymarker(pytest.mark.xfail(strict=True, reason="the reading counts as a computation"))
    assert result.executed == []


def test_cutoff_with_hours_from_a_file_executes_every_time(project, request):
    project.write_file("window.txt", "6h")
    cutoff = "cutoff = pd.Timestamp.now() - pd.Timedelta(open('window.txt').read())"
    project.run([IMPORTS, cutoff, "print(cutoff.value + 0)"])
    result = project.run()
    request.applymarker(pytest.mark.xfail(strict=True, reason="the source does not show the unit"))
    assert result.executed == [2, 3]
