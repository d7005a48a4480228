# Instances of a user's subclass lost their attributes and shared a fingerprint

**Found by** the independent test of tasks.

**Trigger.** Two arguments of a subclass of `Path` or `numpy.float64` differ only in an attribute.

**Effect.** The task saw the class default, and both calls had one result.

**Cause.** The reducer of an immutable base applied to every subclass, and nothing checked its result.

**Fix.** `fingerprint/subclass_state.py` adds the instance's own attributes and slots to any inherited reduction that
treats the value as immutable. A trial load checks that the class survives. Subclasses of numpy's scalars keep their
class.

**Test.** `test_subclass_of_an_immutable_type_keeps_its_attributes` and
`test_subclass_that_would_load_as_its_base_is_refused` in `tests/fingerprint/test_verification.py`.

**Cost.** An instance whose pickle loads as the base class cannot be serialized: such an argument runs locally, and such
a result is an error.
