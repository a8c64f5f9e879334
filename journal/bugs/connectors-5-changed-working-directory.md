# connectors-5: `os.Chdir` raised `database_missing`

**Found by** a model that tested embedding, with a relative `DataDirectory`. Cause, fix, cost and test are those of
[system-12](system-12-relative-data-path.md).
