# A display setting in a profile prevented reuse

**Found by** the independent test of the kernel's fixes.

**Symptom.** A retina setting or `%autoreload` in an IPython profile made saved cells execute.

**Cause.** Every setting of a profile was an input.

**Fix.** Figure formats and `autoreload` lines do not count.

**Test.** `tests/bundle/regressions/display_setting_in_profile_blocks_partner.py`.

**Cost.** A restored figure has the format of the kernel that saved it.
