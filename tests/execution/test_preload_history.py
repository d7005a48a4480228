from recell.execution.worker.preload_history import save_modules, take_modules


def test_history_is_used_once_in_its_order_and_omits_libraries_that_may_patch_others(tmp_path):
    save_modules(str(tmp_path), ["xarray.backends", "numpy", "unknown_library"])
    assert take_modules(str(tmp_path)) == ["xarray.backends", "numpy"]
    assert take_modules(str(tmp_path)) == []
