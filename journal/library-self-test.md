# A self-test instead of an upper bound

## Problem

A core library was trusted only in the releases that the tests had run on. xarray releases monthly, so a new installation was outside that range within weeks.
With xarray 2026.12, the main job's edit replayed three cells above it, and nothing said why. I widened the range, and then numpy 2.6 had the same effect.

## What trust means

| recell assumes | How a new release can break it | Check |
| --- | --- | --- |
| Its reducers save all of a value | A private attribute moves | Samples: a copy has the same digest and behaviour, and a different value has another digest. |
| Its hooks are called | A function is renamed | Each hook reports a missing target, when its module is imported. |
| It finds the options | The store moves | Change one through the public interface, find the change and undo it. |
| It sees new settings | Nothing, in Python code: the watch covers all of an audited package but its known caches | None. **A new native setter is missed.** |

I first wanted the test to require that ordinary use changes no unknown state. That would have failed xarray 2026.12, for the two counters of a new lock.
A new cache is a needless rerun at worst, so it should not cost all reuse.

## Where it runs

In a process of its own. In the kernel it would change options, import submodules and fill caches under the watch, and the question is often asked from inside the encoder.
It takes 0.3 to 1.8 s for each of the 14 libraries, on a shared machine. A pass is saved by version and installation. A failure is not saved, because its
cause may be a full disk or another package, so a failing release costs that time in every process.

All 14 pass with the pinned releases on Python 3.11, and the newest on 3.14 and 3.15. The tests simulate a next release by lowering the bound.
