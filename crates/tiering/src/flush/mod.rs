//! Seals segments, and turns sealed segments into committed objects.

mod encode;
mod seal;
mod upload;

pub(crate) use encode::{is_checkpointed, rebuild_object};
pub(crate) use seal::{SealPolicy, SealTimer};
pub(crate) use upload::{Uploader, get_upload_reservation_bytes, has_backlog};
