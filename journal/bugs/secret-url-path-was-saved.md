# A secret in a URL's path was saved in the store

**Found by** the review of the known issues.

**Symptom.** The store holds the whole URL, in an observation or in the reason why the work is volatile.

**Cause.** The check of a version needs the URL.

**Failed attempts.** Saving no such URL [ended the reuse of public ones](secret-url-path-was-exported.md).

Then the store got a digest in place of each token that the work may have copied from an environment variable or a small text file, and the
name of that source. A check found the token there. The secret's tests passed, but a public file name looks like such a token.
It [failed an unedited partner run](station-list-url-failed-partner.md), [let a task save a fallback](task-saved-fallback-for-assumed-url.md)
and [ended a cell's reuse](url-token-of-cell-prevented-reuse.md). It was undone, because the leak reaches only the site's own store.
A bundle still withholds the URL.

**Rejected, not built.** Saving a digest, and keeping the URL in a private file of its user. A colleague could not check the version, and would execute every cell that reads a computed URL, which ends
the main job for a list of public stations. Workers, which check nested tasks, would not have the file either.

**Fix.** A token that the store lacks came from an input of which the store has only a digest, and reuse requires an equal input. So the contents of those inputs are a key that exactly the right people have.
`sealed_urls.py` encrypts the URL under them with AES-SIV, which is deterministic, so equal work has equal observations. It searches for no token, and so also covers a decoded one. Reasons for volatility name only the server.

The three failures of the earlier attempt had one cause each:

| Failure | Now |
| --- | --- |
| The export withheld public URLs | It decrypts first, and then applies its rule for words. |
| An assumption did not match the task's observation | A failed request is taken from the access log, and a saved observation is decrypted before the comparison. |
| A cell set the variable that was its task's source | The cell seals that URL again under its own inputs. |

My first version failed one probe: a source that a later cell deletes. The export now takes such a file from the store, and `plan` does not count the URL while its source is not yet restored.

**Tests.** The `url_path` routes of `test_secret_is_neither_saved_nor_exported`, `test_colleague_with_equal_inputs_checks_a_sealed_url`, and the scripts of those three failures.

**Cost.** An export that lacks a source, as from another directory, withholds even a public URL, and warns. A check reads the source files for each URL, beside its HTTP request; not measured.
A token stays plain if its source is a binary file, a text of over 64 KiB, a program's own storage, or beyond the first 16 files. Entries of earlier releases keep their plain URLs, and stay reusable.

**Independent test.** With a marker token, a colleague reused the work through nested tasks, Dask and Jupyter, and a changed remote file reran it. Three faults appeared:

| Case | Fault | Now |
| --- | --- | --- |
| A cell reads a key from `.env`, and a public URL | The exporter's shell lacks the key, so the URL was withheld and the partner's edit failed. 0.3.0 was right. | `loaded_variables.py` finds the value in the files that the loading cell read, by its saved digest. |
| A local module reads the variable at import, or a cell passes the URL to a task | The store had the plain URL: the requesting work had not read the variable. | A variable whose value of 16 or more characters occurs in the URL is a source. |
| A module reads the token from a file at import, or a task uses the module's global | The store has the plain URL, or the value among the task's code. | See below, and [the task's globals](module-secret-was-saved-with-task.md). |

Length alone was too wide a rule. With `PROJECT=sea-surface-temperature` in the author's shell, a colleague's threshold edit executed a cell whose literal URL had that name, although
no code read the variable. The value now also needs a run of 12 characters that mixes letters and digits. A token without one, such as a passphrase, is a source only if the work itself read it.

**Inputs of earlier work.** That price left passphrases plain, and files that a module read at import were no sources. Both now go by what the URL quotes (`url_sources.py`), and the view tells workers:

| Source | Rule | Rejected (by reasoning) |
| --- | --- | --- |
| A variable | Any quoted value of 16 characters, unless all its words are in the notebook's code, which the store has anyway. This replaces the guess from letters and digits. | "Some earlier cell read it" fails open: a script's reads are unobserved. |
| A file that an import read | It shares 12 consecutive bytes with the URL. The files come from the earlier cells' records and, for a cell that imports and submits, from an audit hook. | Every such file: a colleague with an own token would repeat each cell that reads a public URL. |

A script has no notebook code, so there a project name of 16 characters in both a variable and a URL makes a colleague without that variable repeat the task.
A file that a script's module read is unknown, since the import may precede `import recell`. A token that was transformed, or has under 12 characters, is not quoted.

## A threshold beside the URL

An independent test kept a public URL and a threshold in one `config.json`, which a module read at import. The whole file was the key of the URL, so an edit of the
threshold repeated the download. The key now comes from the fields that the URL quotes, and a 3-byte tag of each finds it again. Lines would not do, since JSON may have only one.
