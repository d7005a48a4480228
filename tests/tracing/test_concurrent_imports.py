"""A search for a module counts for the compiled module that the same thread is executing."""

import threading
from concurrent.futures import ThreadPoolExecutor
from types import ModuleType, SimpleNamespace

from recell.tracing.hooks import installation


def execute_module(name, body, *, is_compiled):
    loader = SimpleNamespace(name=name, path=threading.__file__)
    installation._execute_source(lambda *_: body(), loader, ModuleType(name), is_compiled)


def search_module(name):
    installation._ImportObserver().find_spec(name, [])


def test_search_of_another_thread_is_not_an_import_of_the_compiled_module(monkeypatch):
    monkeypatch.setattr(installation, "pending_imports", imports := set())
    with ThreadPoolExecutor(1) as executor:
        execute_module("native", lambda: executor.submit(search_module, "other").result(), is_compiled=True)
    assert not imports


def test_module_body_in_another_thread_hides_no_import_of_the_compiled_module(monkeypatch):
    monkeypatch.setattr(installation, "pending_imports", imports := set())
    barrier = threading.Barrier(2, timeout=60)

    def wait_for_search():
        barrier.wait()
        barrier.wait()

    def search_beside_other_module():
        with ThreadPoolExecutor(1) as executor:
            executor.submit(execute_module, "other", wait_for_search, is_compiled=False)
            barrier.wait()
            search_module("dependency")
            barrier.wait()

    execute_module("native", search_beside_other_module, is_compiled=True)
    assert imports == {("native", "dependency", True)}
