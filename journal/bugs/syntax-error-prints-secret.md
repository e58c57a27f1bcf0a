# A syntax error printed the store's secret

**Found by** an independent tester (a model).

**How it showed.** With an unquoted `secret_access_key` in the TOML file, the error quoted that line, and so wrote the secret to the log. A `--set` without `=` printed its whole argument.

**Cause.** The TOML library's error text includes the line.

**Fix** (be655665). The error has the line number, the column and the library's message. A malformed `--set` is printed only up to the end of its key.

**Test.** `omit_secret_from_syntax_errors` in `crates/server/src/settings.rs` fails without the fix.
