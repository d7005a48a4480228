# An edit of an hvPlot cell ran the first such cell twice

**Found by** the independent test of the clients.

**Symptom.** After a threshold edit, an earlier expensive cell with a plot was replayed, and then executed "because it changes a library differently each time".

**Cause.** HoloViews' cache of sanitized names was listed as a cache, but it is a `param.Parameter`, whose value is not an attribute of its instance. The
exemption never matched. Rendering adds further names, and a replay renders nothing, so the digests differed. Rendering also makes param copy the
descriptor of Panel's `config._embed`, which counted as a change.

**Fix.** A listed cache is exempt where param stores it, and that one descriptor's copy is listed. Its value still counts.

**Failed attempt.** Exempting every copied descriptor lost an expensive cell's `hv.config.param.image_rtol.bounds = (0, 9)`. The copy is the only sign of that write.

**Test.** `expensive_cell_with_the_first_hvplot` in `tests/reruns/cases/libraries.toml`. The three cases after it check the state beside the exemptions.

**Cost.** None is known.
