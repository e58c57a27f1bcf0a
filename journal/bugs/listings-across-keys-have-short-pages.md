# A listing across partition keys returned eight streams for each page

**Found by** an independent tester (a model), on real processes.

**How it showed.** With 3,072 groups and 20 users of 200 streams, `GET /v1/streams?prefix=user/` gave pages of 8 streams, although `limit` was 1,000. A million streams would have taken 95 minutes.

**Cause.** Each group was asked once, for twice its expected share plus seven names. A page must end at the lowest name after which any group has more. With partition keys, neighboring names share a group.

**Fix** (6f8899ba). Up to five further rounds ask only the groups that can still add to the page, each time for four times as many names. A round that fails, or would start after 2 s, only shortens the page.

**Cost.** A page can fetch several times its names. Two parts of one group can be read at different moments, as they already were in different pages.

**Test.** `fill_pages_although_neighboring_names_share_a_group` in `crates/router` fails with a single round.
