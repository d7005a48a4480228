# A URL's token was exported as a path

**Found by** the independent test of bundles.

**How it showed.** `xarray.open_dataset(url)`, `os.path.exists(url)` and `numpy.loadtxt(url)` put a token from an environment
variable into the bundle, in plain text.

**Cause.** Libraries test whether a URL is a local file, and numpy saves its download below the host's name. Only observations of
the kind URL were sealed and withheld.

**Fix.** An absent `./http:/host/...` is recorded as the absence of `./http:`, which implies it, so the store lacks the token too.
An export applies the rule for URLs to each path below a directory that is named after a host, and refuses a record that still has
a long word of such a path. The first version took hosts only from observed URLs, and missed numpy: its request is not observed,
and its second run makes none. Hosts now also come from sources, environment variables and small inputs. The store still has the
name of numpy's file, as of any written file.

**Test.** `url_token_is_exported_as_path.py` and `test_url_that_became_a_path_is_not_exported`.
