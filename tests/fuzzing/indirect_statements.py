"""Statements that reach inputs and state indirectly: through links, programs, caught errors and aliases.

`latest.link` is a symbolic link to one of the input files, and `mode.sh` a script that reads a variable.
"""

LINK_PATH = "latest.link"
FILES = {LINK_PATH: "0", "mode.sh": 'echo "${FUZZ_MODE:-0}"\n'}
PREAMBLE = ["import contextlib, decimal, io, mmap, operator, shutil, sys, threading, types, warnings"]

STATEMENTS = [
    # Name resolution.
    "$n = int(open('latest.link').read())",
    "print(os.path.basename(os.path.realpath('latest.link')), os.readlink('latest.link'))",
    "$n = int(subprocess.check_output('cat latest.link', shell=True))",
    "with contextlib.chdir('data'):\n    $n = int(open('../latest.link').read()) + len(os.listdir())",
    "print(sorted(entry.name for entry in os.scandir('data') if entry.is_file()))",
    "print([sorted(names) for _, _, names in os.walk('data')])",
    "$n = recell.task(lambda path: int(open(path).read())).submit(recell.File('data/$i.txt')).result()",
    "$n = recell.task(lambda path: int(open(path).read())).submit(recell.File('latest.link')).result()",
    "@recell.task\ndef work(x): return x + int(open('latest.link').read())",
    "shutil.copyfile('latest.link', 'output/copy.txt')\n$n = int(open('output/copy.txt').read())",
    # Programs.
    "$n = int(subprocess.check_output(['sh', 'mode.sh']))",
    "$n = int(subprocess.check_output(['sh'], input=b'echo ${FUZZ_MODE:-0}'))",
    "$n = int(os.popen('ls data | wc -l').read())",
    "@recell.task\ndef work(x): return x + int(subprocess.check_output(['sh', 'mode.sh']))",
    "$n = len(os.path.expandvars('${FUZZ_MODE}')) + int(dict(os.environ).get('FUZZ_MODE', 0))",
    "os.environ.setdefault('FUZZ_MODE', '#');",
    "os.environ.pop('FUZZ_MODE', None);",
    # Caught errors.
    "with contextlib.suppress(FileNotFoundError):\n    $n = int(open('data/optional.txt').read()) + #",
    "$n = subprocess.run(['cat', 'data/optional.txt'], capture_output=True).returncode",
    "@recell.task\ndef work(x):\n    try:\n        return x + os.path.getsize('data/optional.txt')\n"
    "    except OSError:\n        return x",
    # Handles, maps and threads.
    "with open('data/$i.txt') as file:\n"
    "    $n = int(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[:])\ndel file",
    "$n = int(np.fromfile('latest.link', 'u1')[0]) % 7",
    "thread = threading.Thread(target=lambda: $l.append(int(open('latest.link').read())))\n"
    "thread.start(); thread.join(); del thread",
    # Process state.
    "decimal.getcontext().prec = #",
    "print(decimal.Decimal($n) / 7)",
    "@recell.task\ndef work(x): return x + len(str(np.ones(1) / 7))",
    "warnings.simplefilter(['error', 'ignore'][# % 2], UserWarning)",
    "warnings.warn('level $i', UserWarning)",
    "os.umask(# % 8);",
    "print(os.umask(0o22))",
    # Aliases, and reads and writes by computed names.
    "$f = (lambda items: lambda x: x + len(items))($d['k'])",
    "$f = functools.partial(operator.add, sum($l))",
    "$f = types.MethodType(lambda self, x: x + sum(self.items), $o)",
    "$a = np.frombuffer(memoryview($a.copy()), int)",
    "$a = $a.reshape(2, 3).reshape(6)",
    "$a = $a.view()",
    "$o.items = $d['k']",
    "$o = copy.copy($o)",
    "vars($o)['scale'] = #",
    "globals()['n%d' % (# % 3)] = $n + 1",
    "$n = sum(value for name, value in list(globals().items()) if name in ('n0', 'n1')) % 7",
    "$n = sys.modules['helpers'].CONFIG['offset']",
    "helpers.LIMIT = #",
    "helpers.CONFIG['items'] = $l",
    "$l = helpers.CONFIG.get('items', [#])",
]

# These need the preamble of library_statements.py.
LIBRARY_STATEMENTS = [
    "$z = xr.apply_ufunc($f, $z, dask='parallelized', vectorize=True, output_dtypes=[int]).persist() % 9",
    "$z = $z.copy(data=dask.array.from_array($a.copy(), 2)).persist()",
    "$z = $z.copy(data=dask.array.from_delayed(dask.delayed(np.full)(6, $n, pure=True), [6], int))",
    "print(($z - $z).values)",
    "print([int(item) for item in dask.compute($z.sum(), $z.max(), $z[# % 6])])",
    "$n = dask.delayed(lambda: int(open('latest.link').read()))().compute()",
    "$n = dask.delayed(os.getenv)('FUZZ_MODE', '0').count('#').compute()",
    "dask.config.set(fuzz_level=#);",
    "$n = dask.delayed(dask.config.get)('fuzz_level', 0).compute()",
    "$c.figure.savefig(io.BytesIO(), dpi=20)",
]
