"""Which uses of a reading of the clock are stamps, and which are computations."""

import ast

import pytest

from recell.tracing.dates.flow import Form, TreeKind, follow_reading
from recell.tracing.dates.programs import Resolution, get_resolution
from recell.tracing.dates.scopes import SyntaxIndex


def is_stamp(source, form=Form.READING, kind=TreeKind.NOTEBOOK):
    """Return whether every call of `now` in the notebook `source` gives only a stamp."""
    return not any(item.is_computation or item.returned_forms for item in list_verdicts(source, form, kind))


def list_verdicts(source, form, kind=TreeKind.NOTEBOOK):
    index = SyntaxIndex(ast.parse(source))
    calls = [node for node in index.parents if isinstance(node, ast.Call) and ast.unparse(node) == "now()"]
    assert calls
    return [follow_reading(index, call, form, kind) for call in calls]


@pytest.mark.parametrize(
    "source",
    [
        "now()",
        "print('at', now().replace(microsecond=0), file=sys.stderr)",
        "sys.stdout.write('at ' + str(now())[:19])",
        "logger.info('at %s' % now())",
        "logging.warning('at {}'.format(now()))",
        "dataset.attrs['history'] = f'{now():%F}: ' + dataset.attrs['history']",
        "dataset.attrs['history'] += now().isoformat()",
        "dataset.attrs.update(created=now().isoformat(), count=3)",
        "dataset = dataset.assign_attrs({'created': str(now())})",
        "attributes = dict(created=str(now()))\nxr.Dataset(attrs=attributes)",
        "file.history = 'Created ' + time.ctime(now())",
        "start = now()\nwork()\ndurations.append((now() - start).total_seconds())",
        "start = now()\nend = now()\nif end - start > timeout: stop()",
        "for path in paths:\n    start = now()\n    durations[path] = now() - start",
        "start = now()\nprint(now() - start)\nstart, end = '2020', '2021'\nselect(start)",
        "start = '2020'\nselect(start)\nstart = now()\nprint(now() - start)",
        "start = now()\ndef select(start): return data[start:]",
        "start = now()\nframe.query(condition)\n__recell_magic__('%run plots.ipynb')\nprint(now() - start)",
        "__recell_magic__('%run setup.ipynb')\ntoday = now()\nprint(today)",
        "today = now()\nprint(today)\nframe.query(f'tas > {threshold}')",
        "end = now()\nranges.sort(key=lambda end: -end)",
        "today = now()\n__recell_magic__('%time select(date.today())')",
        "def work():\n    start = now()\n    return compute(), now() - start",
        "start = datetime.datetime.now()\nprint(now() - start)",
        "start = now().replace(microsecond=0)\nprint(now().replace(microsecond=0) - start)",
        "start = now().timestamp()\nprint(now().timestamp() - start)",
        "start, count = now(), 0\nprint(now() - start, select(count))",
        "last = None\nfor path in paths:\n    end = now()\n"
        "    if last is not None: print(end - last)\n    last = end",
        "START = now()\ndef get_elapsed(): return now() - START",
        "def report(start): print(now() - start)\nstart = now()\nreport(start)",
        "def log(*parts): print(*parts)\nlog(now(), 'started')",
        "def get_stamp(): return now().isoformat()\nprint(get_stamp())",
        "class Timer:\n    def start(self): self.time = now()\n    def stop(self): return now() - self.time",
        "start = now()\nfor start, end in periods: select(start)\nyears = [-start for start in starts]",
        "start = now()\nfor year in years:\n    start = f'{year}-01'\n    select(start)",
        "start = now()\nremaining = (now() - start) * count\nprint('ends at', now() + remaining)",
        "tqdm.write(f'{now()}')\nbar.set_description(f'{now()}')\nlogger.log(level, f'{now()}')",
        "axes.set_title(f'Made on {now()}')\nfigure.text(0, 0, str(now()))\ndisplay(Markdown(f'{now()}'))",
        "line = f'{now()}: regridded'\ndataset.attrs['history'] = f'{old}\\n{line}' if old else line",
        "items = {}\nitems['created'] = str(now())\nitems['unit'] = 'K'\nxr.Dataset(attrs=items)",
        "items = {'created': str(now())}\nfor key, value in items.items(): dataset.attrs[key] = value",
        "with netCDF4.Dataset(path, 'w') as file:\n    file.made = str(now())\n"
        "    setattr(file, 'a', str(now()))",
    ],
)
def test_stamp_is_no_computation(source):
    assert is_stamp(source)


@pytest.mark.parametrize(
    "source",
    [
        "select(now())",
        "print(select(now()))",
        "print(now() > deadline)",
        "print(now().year + 1)",
        "print(now() - timedelta(days=30))",
        "print((now() - birthday).days)",
        "start = datetime(2020, 1, 1)\nprint((now() - start).days)",
        "start = now()\nif restart: start = datetime(2020, 1, 1)\nprint(now() - start)",
        "print(now() - now().replace(day=1))",
        "print(now().date(), file=open('cutoff.txt', 'w'))",
        "class Run:\n    def start(self): self.time = now()\n    def stop(self): return now() - self.time\n"
        "class Report(Run):\n    def load(self): select(self.time)",
        "path = f'{now():%Y%m%d}.nc'\nopen(path)",
        "path = directory / f'{now():%Y%m%d}.nc'",
        "if now().weekday() == 0: work()",
        "config = {'end': str(now())}\nselect(config['end'])",
        "config['end'] = str(now())",
        "dataset.attrs['cutoff'] = now()",
        "self.start = now()",
        "first, second = now(), 1\nselect(first)",
        "year = now().year\nyear -= 1",
        "value = client.info(now())",
        "today = now()\nalias = today\nselect(alias)",
        "today = now()\ntoday = select(today)",
        "today = now()\nif rerun: today = None\nselect(today)",
        "def select(): return data[:today]\ntoday = now()",
        "def get_end(): return today\ntoday = now()",
        "today = now()\ndef select(today=today): pass",
        "today = now()\ndef select(): return [today for today in days], data[:today]",
        "today = now()\nframe.query('day < @today')",
        "today = now()\n__recell_magic__('!fetch $today')",
        "today = now()\nwork(globals())",
        "today = now()\nframe.query(condition)",
        "today = now()\ncondition = 'day < @today'\nframe.query(f'tas > 0 and {condition}')",
        "today = now()\nexec(path.read_text())",
        "today = now()\n__recell_magic__('%run -i report.py')",
        "for index in range(2):\n    select(previous)\n    previous = now()",
        "def select(end=now()): pass",
        "def start():\n    global today\n    today = now()\nselect(today)",
        "end = now()\ndef outer(start):\n    def inner(): print(end - start)\nstart = now()",
        "def outer():\n    today = now()\n    def inner(): return data[:today]",
        "class Settings:\n    end = now()",
        "class Settings:\n    def load(self): self.end = now()",
        "class Timer:\n    def start(self): self.time = now()\n    def stop(self): return now() - self.time\n"
        "select(timer.time)",
        "class Person:\n    def load(self): self.birth = read()\n"
        "    def get_age(self): print(now() - self.birth)",
        "def select(end): return data[:end]\nselect(now())",
        "def get_end(end): return end\nselect(get_end(now()))",
        "def log(text): print(text)\nif archive: log = select\nlog(now())",
        "@recell.task\ndef log(text): print(text)\nlog(now())",
        "def report(start): print(now() - start)\nreport(now())\nreport(birthday)",
        "def report(start): print(now() - start)\nreport(now())\nlist(map(report, birthdays))",
        "def get_end(): return now()\nprint(get_end())\nselect(get_end())",
        "end = now()\nfor end in ends: pass\nselect(end)",
        "end = now()\nends = [end for end in list_days(end)]",
        "end = now()\nfor index in range(2):\n    select(end)\n    end = None",
        "print(now() + timedelta(days=7))",
        "start = now()\nselect(now() + (now() - start))",
        "rows = connection.execute(sqlalchemy.text(f'select {now()}'))",
        "tqdm(str(now()))",
        "config = {}\nalias = config\nconfig['end'] = str(now())\nselect(alias)",
        "config = alias = {}\nconfig['end'] = str(now())\nselect(alias)",
        "def update(items): items['end'] = str(now())\nconfig = {}\nupdate(config)\nselect(config)",
        "settings = Settings()\nsettings.end = str(now())",
        "items = {str(now()): 1}\nfor key, value in items.items(): select(key)",
    ],
)
def test_any_other_use_is_a_computation(source):
    assert not is_stamp(source)


TIMERS_WITH_COMMON_NAMES = [
    "self.time = now()\nprint(now() - self.time)\nplot(dataset.time)",
    "records.append({'time': now()})\nplot(dataset['time'])",
    "start = now()\nprint(now() - start)\nif is_short: start = 1990\nselect(start)",
    "def load(): return select(start)\nstart = now()\nprint(now() - start)\nstart = 1990",
]
PROGRESS_CLASS = (
    "class Progress:\n    def __init__(self, start): self.start = start\n"
    "    def show(self, start): print(time.time() - start, time.time() - self.start)\n"
    "    def select(self, end, age): return end - age\n"
)


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("self.start = now()", True),
        ("deadline = now() + 60\nwhile now() < deadline: work()", True),
        ("durations.append(now() - starts[0])", True),
        ("print(time.strftime('%F', time.localtime(now())))", True),
        ("last = 0\nprint(now() - last)", True),
        ("start = now()\nif 'data' in globals(): work()\nprint(now() - start)", True),
        ("def report(start): print(f'{now() - start:.1f}')\nreport(now())\nreport(start=now())", True),
        ("start = now() * 1000\nprint(now() * 1000 - start, f'{now():.0f}')", True),
        ("start = None\nstart = start or now()\nif start: print(max(now() - start, 1))", True),
        ("total -= now()\nwork()\ntotal += now()", True),
        ("json.dump({'time': now()}, file)\nprint(time.time())", True),
        ("@recell.task\ndef work(): return now(), 1", True),
        ("writer.writerow([now(), 1])", True),
        ("state = State(start=now())\nprint(now() - state.start)", True),
        *((source, True) for source in TIMERS_WITH_COMMON_NAMES),
        ("start = time.time()\nend = now()\nprint(end - start, 'data' in globals())", True),
        ("if start := now(): print(now() - start)", True),
        ("get_elapsed = lambda start: time.time() - start\nprint(get_elapsed(now()))", True),
        (PROGRESS_CLASS + "progress = Progress(now())\nprogress.show(now())", True),
        (PROGRESS_CLASS + "progress = Progress(0)\nprogress.select(now(), 600)", False),
        (PROGRESS_CLASS + "progress = Progress(0)\nprogress = other\nother.show(now())", False),
        ("end = now()\nif is_fixed: end = 5\nselect(end)", False),
        ("start = now()\nselect(start)\nprint(now() - start)", False),
        ("state = {'end': now()}\nselect(state['end'])\nprint(now() - state['end'])", False),
        ("state = {'end': now()}\nalias = state\nselect(alias['end'])", False),
        ("records.append({'end': now()})\nselect(records[0]['end'] - 86400)", False),
        ("select(now())", False),
        ("select(until=now())", False),
        ("select(date.fromtimestamp(now() + 86400))", False),
        ("select(now() // 86400)", False),
        ("recent = times[times < now()]", False),
        ("open(f'{now():.0f}.txt')", False),
        ("end = now()\nframe.query(condition)", False),
        ("end = now()\nwork(globals())", False),
        ("def get_cutoff(end): return end - 30 * 86400\nprint(get_cutoff(now()))", False),
        ("cutoff = now() - 30 * 86400", False),
        ("cutoff = now() - timedelta(days=30).total_seconds()", False),
        ("seconds = now()\nage = 30 * 86400\ncutoff = seconds - age", False),
        ("seconds = now()\nfor path in paths:\n    time = getmtime(path)\n    keep(seconds - time)", False),
        ("seconds = int(now())\nselect(datetime.fromtimestamp(seconds))", False),
        ("if now() - os.path.getmtime(path) > 3600: download()", False),
    ],
)
def test_unix_time_is_a_timer_unless_it_becomes_a_date(source, expected):
    assert is_stamp(source, Form.TIMER) == expected


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("START = now()\ndef log(text): print(now() - START, text)", True),
        ("TODAY = now()\ndef log(text): print(TODAY, text)", False),
        ("CONFIG = {}\nCONFIG['end'] = str(now())", False),
    ],
)
def test_global_of_a_module_is_a_stamp_only_as_a_timer(source, expected):
    assert is_stamp(source, kind=TreeKind.MODULE) == expected


@pytest.mark.parametrize(
    ("source", "form", "expected"),
    [
        ("select(now() - timedelta(hours=6))", Form.READING, True),
        ("window = pd.Timedelta('90min')\nend = now()\nselect(end - window)", Form.READING, True),
        ("if now().hour < 12: work()", Form.READING, True),
        ("past = table[table.time < now()]", Form.READING, True),
        ("select(now() - hours * 3600)", Form.TIMER, True),
        ("select(now() - days * 24 * 3600)", Form.TIMER, False),
        ("select(now() - timedelta(days=30))", Form.READING, False),
        ("print(now() - timedelta(hours=5), now().hour)", Form.READING, False),
        ("deadline = now() + timedelta(minutes=5)\nwhile now() < deadline: work()", Form.READING, False),
        ("deadline = now() + timedelta(minutes=5)\nis_late = now() > deadline", Form.READING, False),
        ("last = now()\nif now() - 60 > last: report()", Form.TIMER, False),
        ("file = open(path, 'w')\nfile.write(f'{now().time()} done')", Form.READING, False),
        ("if now().time() > noon: work()", Form.READING, True),
        ("def load(end=None):\n    if end is None: end = now()\n    select(end - 3600)", Form.TIMER, True),
        ("start = now()\nis_slow = now() - start > timedelta(minutes=5)", Form.READING, False),
    ],
)
def test_cutoff_within_a_day_uses_the_time_of_day(source, form, expected):
    assert any(item.uses_time_of_day for item in list_verdicts(source, form)) == expected


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        *((text, Resolution.NONE) for text in ("", "-u", "+%s", "+%F %T", "-d|2020-01-01 + 6 hours|+%j")),
        *((text, Resolution.NONE) for text in ("--date=@0", "-d|20200101", "-r|file|+%F")),
        *((text, Resolution.DATE) for text in ("+%Y%m%d", "-I", "-d|yesterday", "--date=1000 days ago|+%s")),
        *((text, Resolution.TIME_OF_DAY) for text in ("-d|6 hours ago|+%s", "-ud|-3600 seconds")),
    ],
)
def test_arguments_of_the_date_program_give_its_resolution(arguments, expected):
    assert get_resolution(["/bin/date", "date", *filter(None, arguments.split("|"))]) is expected


STORED_TIMESTAMPS = [
    "json.dump({'created': now().isoformat()}, file)",
    "path.write_text(json.dumps(dict(created=now().astimezone().isoformat(timespec='seconds'))))",
    "with open(path, 'w') as file: file.write(f'made at {now():%F %T}\\n')",
    "FORMAT = '%Y-%m-%d %H:%M'\nopen(path, 'w').write('made at ' + now().strftime(FORMAT))",
    "print('made at {}'.format(now()), str(now())[:19], now(), file=file)",
    "writer.writerow([name, str(now().replace(microsecond=0))])",
    "lines = []\nlines.append(f'{now()} done')\npath.write_text('\\n'.join(lines))",
    "lines = []\ndef log(text): lines.append(f'{now()} {text}')\nfor line in lines: print(line)",
    "result = {'mean': mean, 'created': now().isoformat()}\nselect(result['mean'])",
    "result = {}\nresult.update(created=now().isoformat())\nyaml.safe_dump(result, file)",
    "@recell.task(cpus=2)\ndef work(): return {'mean': mean, 'created': now().isoformat()}",
]


@pytest.mark.parametrize("source", STORED_TIMESTAMPS)
def test_stored_text_is_a_stamp_only_with_the_time_of_day(source):
    assert is_stamp(source)
    assert not is_stamp(source, Form.PART)


@pytest.mark.parametrize(
    "source",
    [
        "data.sel(time=slice(None, now().isoformat()))",
        "frame.query(f'time < \"{now()}\"')",
        "json.dump(result, open(f'{now():%F_%T}.json', 'w'))",
        "joblib.dump(model, f'{now():%F_%T}.pickle')",
        "table.write(f'{now():%F_%T}.fits')",
        "array.dump(f'{now():%F_%T}.pickle')",
        "path.write_text(now().isoformat()[:10])",
        "path.write_text(now().isoformat().split('T')[0])",
        "path.write_text(now().date().isoformat())",
        "path.write_text(now().replace(hour=0, minute=0).isoformat())",
        "path.write_text(now().strftime('%Y%m%d%H'))",
        "path.write_text(f'{now():%F}')",
        "path.write_text(f'{str(now()):.10}')",
        "path.write_text('{:%F}'.format(now()))",
        "path.write_text(format(now(), '%F'))",
        "path.write_text(str(now() - timedelta(days=30)))",
        "path.write_text(str(now().isoformat() > last))",
        "config = {'period': {'end': str(now())}}\nselect(config['period']['end'])",
        "config = {key: str(now())}\nselect(config['end'])",
        "config = dict(end=str(now()))\nselect({**config}['end'])",
        "config = {}\nconfig.update(end=str(now()))\nselect(config['end'])",
        "select(json.loads(json.dumps({'end': str(now())}))['end'])",
        "select(dict([('end', str(now()))])['end'])",
        "ends = []\nends.append(str(now()))\nfor end in ends: select(end)",
        "ends = []\nalias = ends\nends.append(str(now()))\nselect(alias)",
        "def add(ends): ends.append(str(now()))",
        "@functools.cache\ndef get_end(): return str(now())",
    ],
)
def test_timestamp_that_selects_data_or_loses_its_time_is_a_computation(source):
    assert not is_stamp(source)


@pytest.mark.xfail(strict=True, reason="the value may be a cutoff, or the analysis cannot follow it")
@pytest.mark.parametrize(
    "source",
    [
        "json.dump({'created': now().date().isoformat()}, file)",
        "@recell.task\ndef work(): return {'created': now()}",
        "pd.DataFrame([{'created': now().isoformat()}]).to_csv(path)",
        "helpers.write_provenance(path, created=now().isoformat())",
    ],
)
def test_other_record_of_provenance_is_a_stamp(source):
    assert is_stamp(source)
