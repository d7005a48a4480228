# Depending on part of a variable

## Problem

Editing `config["colormap"]` reran a cell that read only `config["count"]`. Editing one function of `utils.py` reran every cell that
called another as `utils.name()`, although `from utils import name` did not.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| A dictionary subclass that records keys | `type(config)`, `json.dumps` and native code see the difference. Not built. |
| Analysis of the source alone | `globals()["config"]`, `df.eval("@config")` and a task's serializer read the whole. Not built. |
| Bytecode that selects a constant part, and a check that each observed lookup came from that bytecode | Built. Any other access depends on the whole. |

A value has parts only if it has at most 100 of them and 16 KB, because each is hashed by itself. Two parts that share an object have
no digest: `config["a"] is config["b"]` would not show in them. tests/reruns/cases/parts.toml has these counterexamples.

## Left

A function of an earlier cell that reads `config["count"]`, and a task that does, still depend on the whole dictionary. The first
needs selectors in each function's record, and the second would change task fingerprints.
