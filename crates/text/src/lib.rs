//! Parsers of users' text, for the inputs on which a library alone would panic or refuse a valid value.

mod duration;
mod json_text;

pub use duration::{DurationError, parse_duration};
pub use json_text::JsonText;
