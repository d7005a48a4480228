"""A restored cell replaces the user's symbolic link by a regular file, and leaves the link's target outdated.

Trigger: run; move the output to `published/` and leave a link; run with another threshold; revert the threshold.
Cause: tracing/recording/recorder.py `Recorder.record_open` records a link only if the path is one, and
outputs/publisher.py `_examine_destinations` removes a link instead of writing through it. There is no notice.
Control: the link exists before the first run.
"""

import sys

from tests.support.scenarios.reference import Run, check_scenarios

WRITE_RESULT = "with open('result.txt', 'w') as file:\n    print(threshold, file=file)"
CREATE_LINK = "mkdir published; touch result.txt; mv result.txt published; ln -s published/result.txt"
first, second = (Run([f"threshold = {threshold}", WRITE_RESULT]) for threshold in (30, 35))
steps = [CREATE_LINK, first] if "--control" in sys.argv else [first, CREATE_LINK]
check_scenarios({"link": [*steps, second, first]})
