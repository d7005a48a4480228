"""The warning filters that are part of a task's fingerprint."""

import warnings

from IPython.core.completer import ProvisionalCompleterWarning

from recell.tracing.error_modes import capture_error_modes


def test_filter_of_the_completer_is_no_error_mode():
    with warnings.catch_warnings():
        warnings.resetwarnings()
        warnings.simplefilter("error", ProvisionalCompleterWarning)
        warnings.filterwarnings("ignore", "size changed")
        assert capture_error_modes() is None
        warnings.simplefilter("error", RuntimeWarning)
        assert capture_error_modes().warning_filters == [("error", "", "builtins.RuntimeWarning", "")]
