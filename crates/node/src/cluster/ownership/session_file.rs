//! The file `owner-session`, which spares a cluster that restarts in place the takeover delay.
//!
//! It names a session and a location. In a copy of the directory, and after a reboot, the location differs.

use tailwater_storage::FileFormat;
use tailwater_tiering::OwnerSessionId;
use tailwater_types::Priority;

use crate::Node;

const PATH: &str = "owner-session";
const FORMAT: FileFormat = FileFormat { magic: *b"TWSE", version: 1, corruption_message: "it is damaged" };

impl Node {
    /// Must precede recovery, which writes the freshness marker. Blocks on disk.
    pub(crate) fn load_local_session(&self) {
        let environment = &self.environment;
        self.cluster.ownership.knowledge.lock().local_session = match environment.disk.read_file(PATH) {
            Ok(Some(content)) => match FORMAT.decode::<(String, Option<OwnerSessionId>)>(&content) {
                Ok((location, session_id)) if location == environment.location => session_id,
                _ => None,
            },
            // The directory is empty, or release 0.1 has used it on this machine since the last boot.
            Ok(None) if self.get_descriptor().is_none() || environment.marker.load_position().is_some() => {
                Some(OwnerSessionId::default())
            }
            Ok(None) | Err(_) => None,
        };
    }

    /// A failure only costs a takeover delay.
    pub(super) async fn save_local_sessions(&self) {
        loop {
            let session_id = self.cluster.ownership.knowledge.lock().local_session;
            let (disk, content) =
                (self.environment.disk.clone(), FORMAT.encode(&(&self.environment.location, session_id)));
            let save_file = move || disk.replace_file(PATH, &content);
            if let Err(error) = self.environment.executor.run(Priority::Background, save_file).await {
                tracing::warn!(%error, "cannot save the file `{PATH}`");
            }
            self.cluster.ownership.local_session_changed.notified().await;
        }
    }
}
