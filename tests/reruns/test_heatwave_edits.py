import json

from benchmarks.edit_overhead import run_scenarios
from benchmarks.heatwave_project import HeatwaveProject


def test_each_edit_executes_only_its_descendants_and_matches_an_uncached_run(
    create_cluster, tmp_path, capsys
):
    project = HeatwaveProject(tmp_path, create_cluster().path)

    run_scenarios(project, file_count=120, worker_count=2, edit_count=1, timeline_count=1, seed=7)

    records = {
        record["benchmark"]: record for record in map(json.loads, capsys.readouterr().out.splitlines())
    }
    assert records["edit"]["executed"] == {"count_heatwave_days": 3}
    assert records["revert"]["executed"] == records["comment"]["executed"] == {}
