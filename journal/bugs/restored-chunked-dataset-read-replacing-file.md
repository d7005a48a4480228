# A restored chunked dataset read the file that replaced its own

**Found by** the independent test of the clients.

**Symptom.** After `os.replace`, the dataset had the new values. After `os.remove`, it could not be read.

**Cause.** Its file managers were stored in packed layers, so none was alive to open the file before the unlink.

**Fix.** Before a cell removes or renames such a file, the layers that read it are loaded and open it. Graphs use those layers, in the kernel,
until the dataset's variable changes. Keeping them longer would give the old file to a derived array after the opening cell runs again.

**Test.** The tests of chunked datasets in `tests/notebook/test_restored_datasets.py`.

**Cost.** That cell fetches the dataset's layers, and later reads of the file do not run on workers.

**Open cases.** A program, which is an expected failure there, a task or native code gives no path in advance. Opening the files before every program would
lock those of deleted datasets. Also not covered: a replacing cell that is itself restored, a selection whose opening dataset no variable holds, and over 64 layers.

**Attempts.** None is recorded for what remains open.
