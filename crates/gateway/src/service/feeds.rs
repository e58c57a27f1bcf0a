//! Creates, describes and deletes feeds.

use futures::TryFutureExt;
use serde_json::json;
use tailwater_router::{FeedCreation, FeedError};
use tailwater_types::{FeedSet, compute_outbox_capacity};

use super::deadline::Deadline;
use super::extended::respond_with_json;
use super::{Response, StreamService};
use crate::protocol::feeds::{FeedRequest, describe_feed, parse_feed_config};
use crate::protocol::problem::Problem;
use crate::protocol::response::ResponseHead;

impl StreamService {
    pub(super) async fn execute_feed_request(
        &self,
        request: FeedRequest,
        body: &[u8],
        deadline: Deadline,
    ) -> Result<Response, Problem> {
        let list_feeds = || deadline.limit_read(self.router.list_feeds().err_into());
        match request {
            FeedRequest::List => {
                let FeedSet { mut feeds, version } = list_feeds().await?;
                feeds.sort_by(|left, right| left.id.cmp(&right.id));
                let bodies: Vec<_> = feeds.iter().map(|feed| describe_feed(&feed.id, &feed.config)).collect();
                Ok(respond_with_json(&json!({ "feeds": bodies, "version": version.to_string() })))
            }
            FeedRequest::Describe(id) => {
                let feed = list_feeds().await?.feeds.into_iter().find(|feed| feed.id == id);
                Ok(respond_with_json(&describe_feed(&id, &feed.ok_or(FeedError::NotFound)?.config)))
            }
            FeedRequest::Create(id, known_version) => {
                let (group_count, limits) = (self.router.get_group_count(), self.router.get_feed_limits());
                let config = parse_feed_config(body, group_count, limits.max_retention_seconds)?;
                let mut response = respond_with_json(&describe_feed(&id, &config));
                let creation =
                    self.router.create_feed(id, config, compute_outbox_capacity(group_count), known_version);
                if deadline.limit_write(creation.err_into()).await? == FeedCreation::Created {
                    response.head.status = 201;
                }
                Ok(response)
            }
            FeedRequest::Delete(id, known_version) => {
                deadline.limit_write(self.router.delete_feed(&id, known_version).err_into()).await?;
                Ok(ResponseHead::new(204).into())
            }
        }
    }
}
