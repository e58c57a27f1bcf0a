# `tailwater append --close` lost a signal, and completed truncated input

**Status: fixed.**

**Found by** an independent tester (a model).

**How it showed.** With `sigaction` delayed by 5 ms, 7 of 9 commands ignored SIGTERM, closed the stream as `completed`, and exited with 0.

**Cause.** `signal-hook` installs its handler before it publishes the action, and meanwhile calls only the previous handler.

**Fix** (08efe8c). The command first installs its own handler, which is then the previous one. By reading, `server` and `dev` have the same interval at their start, in which a lost signal changes no data.

**Cost.** None known.

**Test.** `lose_no_signal_while_an_append_command_installs_its_handlers` in `crates/cli/tests/cluster/late_attempts.rs` fails without the fix. It is skipped without `strace`.
