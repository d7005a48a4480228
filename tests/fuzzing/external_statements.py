"""Statements that use URLs, IPython magics and widgets.

FUZZ_URL is the base URL of a local server. A template that starts with `%%` is a whole cell.
In Jupyter, the front end sets a slider with the description "set N" to N after the cell that created it.
"""

import re

SLIDER_UPDATE = re.compile(r"set (\d)")
# The body of each path, or an HTTP error status.
RESPONSES = {f"{prefix}/i{index}.txt": str(index) for prefix in ("", "/unversioned") for index in range(3)}
PREAMBLE = [
    "import fsspec, ipywidgets, urllib.request\nbase_url = os.environ['FUZZ_URL']",
    "def read_url(path):\n    try:\n        with fsspec.open(f'{base_url}/{path}') as stream:\n"
    "            return int(stream.read())\n    except Exception:\n        return 0",
    "slider_i0, slider_i1, slider_i2 = [ipywidgets.IntSlider(i) for i in range(3)]",
]

STATEMENTS = [
    # URLs.
    "$n = read_url('$i.txt')",
    "$n = read_url('unversioned/$i.txt')",
    "$n = int(fsspec.filesystem('http').cat(base_url + '/$i.txt'))",
    "$n = int(fsspec.filesystem('http').exists(base_url + '/$i.txt'))",
    "$n = int(urllib.request.urlopen(base_url + '/$i.txt').read())",
    "$n = int(pd.read_csv(base_url + '/$i.txt', header=None).iloc[0, 0])",
    "$n = recell.task(read_url).submit('$i.txt').result()",
    "@recell.task\ndef work(x): return read_url(f'i{x % 3}.txt')\n$r = work.map($l[:3])",
    # Magics.
    "%env FUZZ_MODE=#",
    "%env FUZZ_LEVEL={$n}",
    "!echo $$FUZZ_MODE $$FUZZ_LEVEL",
    "!echo {$n}",
    "!printenv FUZZ_MODE",
    "!cat data/$i.txt",
    "!echo {$n} > output/shell.txt",
    "lines = !cat data/$i.txt\n$n = int(lines[0])",
    "lines = !env | grep ^FUZZ_[ML] | sort\nprint(lines)",
    "%%bash\necho $FUZZ_MODE ${FUZZ_LEVEL:-#}",
    "%%bash\nname=FUZZ_MODE\necho ${!name}; cat data/$i.txt",
    "%%bash -s {$n}\necho $1 $FUZZ_MODE > output/script.txt",
    "%%bash\ntest -e data/optional.txt",
    "%%bash --out captured\necho $FUZZ_MODE; ls data",
    "print(globals().get('captured'))",
    "%%capture\n%%writefile output/written.txt\n#",
    # Widgets.
    "slider_$i = ipywidgets.IntSlider($n % 9)",
    "slider_$i = ipywidgets.IntSlider(description='set #')",
    "slider_i0 = ipywidgets.IntSlider(description='set #')\n"
    "slider_i0.observe(lambda change: $l.append(change.new), 'value')",
    "slider_$i.observe(lambda change: globals().update($n=change.new), 'value')",
    "slider_$i.observe(lambda change: helpers.CONFIG.update(offset=change.new), 'value')",
    "ipywidgets.dlink((slider_$i, 'value'), (slider_$i, 'value'));",
    "slider_$i.value = #",
    "$n = slider_$i.value",
    "print(slider_i0.value, slider_i1.value, slider_i2.value)",
]
