"""A guard that only creates its directory does not depend on whether that exists."""

import shutil

from tests.support.notebooks import Project

SETUP = "import os, pathlib\nname, year, path = 'out', 1990, pathlib.Path('out')"
FUNCTION = "def create_directory(target):\n    if not os.path.exists(target):\n        os.makedirs(target)"
PLAIN_GUARDS = [
    "if not os.path.exists('a'): os.makedirs('a')",
    "if not os.path.isdir(name):\n    os.mkdir(name)",
    "for item in (1, 2):\n    if not os.path.exists(f'b/{year}/{item}'): os.makedirs(f'b/{year}/{item}')",
    "if not (path / 'c/d').exists(): (path / 'c/d').mkdir(parents=True)",
    "other = pathlib.Path('e')\nif not other.is_dir(): other.mkdir()",
    "if not os.path.exists(os.path.join(name, 'f')): os.makedirs(os.path.join(name, 'f'))",
]


def test_plain_guards_are_restored_and_create_their_directories(cluster, tmp_path):
    project = Project(tmp_path)
    project.run([SETUP, *PLAIN_GUARDS])
    project.check(executed=[])
    project.run([SETUP, *(f"{guard}\npass" for guard in PLAIN_GUARDS)])
    for name in ("a", "b", "e", "out"):
        shutil.rmtree(project.directory / name)
    project.check(executed=[])
    assert all((project.directory / name).is_dir() for name in ("a", "b/1990/2", "e", "out/c/d"))


def test_plain_guards_of_functions_and_modules_are_restored(cluster, tmp_path):
    project = Project(tmp_path)
    project.write_file("utils.py", f"import os\n{FUNCTION}")
    cells = [f"{SETUP}\nimport utils\n{FUNCTION}", "create_directory('a')", "utils.create_directory('b/c')"]
    project.run(cells)
    project.check([*cells, "create_directory('d')"], executed=[4])
    for name in "abd":
        shutil.rmtree(project.directory / name)
    project.check(executed=[])
    assert all((project.directory / name).is_dir() for name in ("a", "b/c", "d"))


def test_guards_with_other_effects_depend_on_their_test(cluster, tmp_path):
    project = Project(tmp_path)
    guards = [
        "if not os.path.exists('a'): os.makedirs('a'); print('new')",
        "if not os.path.exists('b'): os.makedirs('b')\nelse: print('old')",
        "if not os.path.exists('c'): os.makedirs('c/d')",
        "if not os.path.exists('e'): os.makedirs('e', mode=0o700)",
        "is_new = not os.path.exists('f')\nif not os.path.exists('f'): os.makedirs('f')",
        "def create_once(target):\n    if not os.path.exists(target): os.makedirs(target); print('new')\n"
        "create_once('g')",
        "def create_next(name):\n    if not os.path.exists(f'{name}'): os.makedirs(f'{name}')\n"
        "class Counter:\n    def __str__(self): return next(self.names)\n"
        "Counter.names = iter('hi')\ncreate_next(Counter())\ndel Counter\nos.makedirs('h', exist_ok=True)\n"
        "print(os.path.isdir('i'))",
    ]
    project.run([SETUP, *guards])
    project.check(executed=[2, 3, 4, 5, 6, 7, 8])


def test_file_at_the_path_is_kept(cluster, tmp_path):
    project = Project(tmp_path)
    project.run([SETUP, PLAIN_GUARDS[0]])
    (project.directory / "a").rmdir()
    project.write_file("a", "1")
    project.check(executed=[2])
    assert (project.directory / "a").read_text() == "1"
    (project.directory / "a").unlink()
    project.run([SETUP, PLAIN_GUARDS[0]])
    assert (project.directory / "a").is_dir()


def test_guard_without_its_parent_fails(cluster, tmp_path):
    project = Project(tmp_path)
    project.run([SETUP, "if not os.path.exists('a/b'): os.mkdir('a/b')"], exit_code=1)
    assert not (project.directory / "a").exists()


def test_guard_calls_a_patched_function_as_written(cluster, tmp_path):
    cells = [
        f"{SETUP}\nfrom unittest import mock\n{FUNCTION}",
        "with mock.patch('os.makedirs', lambda target: print(target)): create_directory('a')",
        "with mock.patch.object(pathlib.Path, 'mkdir'):\n    if not path.exists(): path.mkdir(parents=True)",
        "print(path.exists())",
    ]
    assert Project(tmp_path).run(cells).texts[1:] == ["a\n", "", "False\n"]
