**Status: fixed.**

# The chat example misreported a Stop, cut titles, and kept stale Ready marks

**Found by** an independent tester (a model).

**How it showed.** Stop just after a reload said that the answer had been complete. A phone showed ten characters of a title. A Ready mark stayed after another tab had opened its conversation.

**Cause.** Each loaded turn counted as open until its response had arrived, so Stop also closed the earlier ones. The sidebar had 28% of the width. No tab listened for changes of `localStorage`.

**Fix.** An earlier turn is "Loading…" until its first chunk, and only the last turn can cause that notice. A narrow page has the list above the log. The sidebar follows `storage` events.

**Tests.** `stops only the last turn while the responses are loading`, `shows a whole title of 30 characters on a phone` and `removes a Ready mark when another tab opens its conversation`.
