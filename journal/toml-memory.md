# The memory for parsing `cluster.toml`

The `toml` crate builds all tokens, all events and a tree with over 1 KiB per table before it deserializes anything. A limit on
punctuation had to admit 300,000 client tables, and so admitted hostile files of that weight too.

| Option | Verdict |
|---|---|
| A lower size limit | Refuses released clusters with many clients. Not built |
| A streaming parser of our own | A second TOML implementation. Not built |
| **Split the `[[clients]]` tables off with the crate's lexer, parse each by itself, and admit the rest by its tokens** | Chosen |

Peak memory of `kestrel cluster digest` in MiB, for the worst of eight sizes of each invalid shape:

| File | Before | After |
|---|---|---|
| Named tables | 890 | 133 |
| An array of tables | 853 | 79 |
| Keys | 753 | 121 |
| Nested arrays | 429 | 45 |
| Dotted keys | 336 | 142 |
| One long key | 247 | 46 |
| Empty client tables | 178, in 68 s | 30, in 0.1 s |
| Valid: 300,000 clients | 698 | 75 |
| Valid: 400,000 symbols | 94 | 90 |

The first estimate overlooked that an error's message quotes a long string with escape sequences, which took 221 MiB.

Tests: `toml_with_too_many_values_is_refused_before_it_is_parsed`, `client_tables_*`.
