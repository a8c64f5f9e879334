# system-12: a relative path opened an empty database

**Found by** a model that tested the storage, with `--data ../data` in a directory that was entered through a symbolic link.

**Cause.** `filepath.Abs` removes `..` from `$PWD` lexically. The token and the health checks used the relative path, so they also
followed an embedding program's `os.Chdir`: `RunChecks` then failed.

**Fix.** `store.ResolvePath` resolves the data directory and the key file once, as the kernel does. An earlier release may have
created its database at the lexical path, so a start is refused if only that one has a database.

**Cost.** Such a node needs an absolute `--data`. The error names both paths.

**Tests.** `TestRelativeDirectoryIsResolvedAsByTheKernel`, `TestRelativePathsSurviveChangeOfWorkingDirectory`.
