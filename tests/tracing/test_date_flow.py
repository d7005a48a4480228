"""Which uses of a reading of the clock are stamps, and which are computations."""

import ast

import pytest

from recell.tracing.dates.flow import Form, SyntaxIndex, follow_reading


def is_stamp(source, form=Form.READING):
    """Return whether every call of `now` in the notebook `source` gives only a stamp."""
    index = SyntaxIndex(ast.parse(source))
    calls = [node for node in index.parents if isinstance(node, ast.Call) and ast.unparse(node) == "now()"]
    assert calls
    return all(follow_reading(index, call, form, has_all_globals=True) == set() for call in calls)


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
        "end = now()\nranges.sort(key=lambda end: -end)",
        "today = now()\n__recell_magic__('%time select(date.today())')",
        "def work():\n    start = now()\n    return compute(), now() - start",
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
        "print(now(), file=open('cutoff.txt', 'w'))",
        "path = f'{now():%Y%m%d}.nc'\nopen(path)",
        "path = directory / f'{now():%Y%m%d}.nc'",
        "if now().weekday() == 0: work()",
        "config = {'end': str(now())}\nselect(config['end'])",
        "config['end'] = str(now())",
        "dataset.attrs['cutoff'] = now()",
        "self.start = now()",
        "first, second = now(), 1",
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
        "for index in range(2):\n    select(previous)\n    previous = now()",
        "def select(end=now()): pass",
        "def start():\n    global today\n    today = now()\nselect(today)",
        "end = now()\ndef outer(start):\n    def inner(): print(end - start)\nstart = now()",
        "def outer():\n    today = now()\n    def inner(): return data[:today]",
        "class Settings:\n    end = now()",
    ],
)
def test_any_other_use_is_a_computation(source):
    assert not is_stamp(source)


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("self.start = now()", True),
        ("deadline = now() + 60\nwhile now() < deadline: work()", True),
        ("durations.append(now() - starts[0])", True),
        ("print(time.strftime('%F', time.localtime(now())))", True),
        ("cutoff = now() - 30 * 86400", False),
        ("seconds = int(now())\nselect(datetime.fromtimestamp(seconds))", False),
        ("if now() - os.path.getmtime(path) > 3600: download()", False),
    ],
)
def test_unix_time_is_a_timer_unless_it_becomes_a_date(source, expected):
    assert is_stamp(source, Form.TIMER) == expected
