# An export gave the declared rate

Found by an independent test of the clients. After `paceline lr`, `tables()` of an export or a follower gave the old rate.

**Cause:** a model had only the tables' declarations.

**Fix:** an export's metadata has each rate that differs from its declaration, and a follower takes the rates with each version.

**Tests:** `tests/bugs/12-reads-and-pushes/export_gives_declared_rate.py`.
