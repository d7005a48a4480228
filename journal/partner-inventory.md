# What a partner lacks

An independent test found 22 commands for which a partner got another answer, an unusable bundle or a wrong message. Most had one form:
the author had something, no record of the bundle said so, and the partner's code took it for absent.

## Decision

- `notebook/inventory.py` lists what each cell and all its tasks saw. The gate, the selection of inputs, `--editable-from`, `--dry-run`
  and the assumed inputs all read that list.
- `FileLayout.withheld_paths` lists what the author had and the bundle lacks, whatever the reason: an exclusion, a path outside the
  roots, or a changed chunk. The partner's checks treat each like an absent input.

A new bundle format with one table by cell was not built. Bundles of earlier releases need today's checks anyway, so both would
have had to stay. The partner's side therefore still has several rules, for names, shapes and listings.

## The generated comparison

`tests/bundle/test_generated_partners.py` combines writers, readers that tolerate absent files, export options and exclusions. Each of
the partner's four runs must print the author's answer, or fail with a path. One of its first 12 seeds found a
[gap](bugs/probe-in-absent-input-directory.md) that no script had. After that fix, 48 seeds passed. It has no Zarr, Dask or URLs.

## Still not in the inventory

- The contents, listings and URLs of a failed task. It has only the names of the files that the task found.
- The other entries of a directory in which the run used no path.
