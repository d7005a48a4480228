# An array from `load_checkpoint` loaded its layers at every computation

**Found by** the independent test of recent fixes.

**Symptom.** Twenty computations of single elements of a 3,000-block array under Dask's synchronous scheduler took 8.1 s instead of 0.54 s.

**Cause.** Layers that may read files by path were unloaded each time, because loading checks their inputs.

**Fix.** The inputs are checked each time, but the layers are unloaded only once an input has differed.

**Test.** `test_saved_layers_stay_loaded_while_inputs_are_unchanged`.

**Cost.** After an input has changed, every computation still loads them.
