//! Validates the fields of a request (RFC 9113, sections 8.2 and 8.3).

use crate::fields::is_token_byte;
use crate::request::{is_continue_expectation, record_content_length, split_target};
use crate::{FieldList, Malformed, RequestHead};

pub fn parse_head(fields: &FieldList) -> Result<RequestHead<'_>, Malformed> {
    fields.check_characters()?;
    let [mut method, mut scheme, mut target, mut authority] = [None; 4];
    let (mut content_length, mut expects_continue, mut has_regular_field) = (None, false, false);
    for (name, value) in fields.iter_fields() {
        if !name.starts_with(':') {
            has_regular_field = true;
            match name {
                "content-length" => record_content_length(&mut content_length, value)?,
                "expect" => expects_continue |= is_continue_expectation(value),
                _ => check_regular_field(name, value)?,
            }
            continue;
        }
        let pseudo_header = match name {
            ":method" => &mut method,
            ":scheme" => &mut scheme,
            ":path" => &mut target,
            ":authority" => &mut authority,
            _ => return Err(Malformed("a pseudo-header is unknown")),
        };
        if pseudo_header.replace(value).is_some() || has_regular_field {
            return Err(Malformed("a pseudo-header is repeated or follows a regular field"));
        }
    }
    let method = parse_text(method, |bytes| bytes.iter().all(|&byte| is_token_byte(byte)))?;
    let target = parse_text(target, |bytes| memchr::memchr2(b' ', b'\t', bytes).is_none())?;
    if scheme.is_none() || !(target.starts_with('/') || target == "*") {
        return Err(Malformed(":scheme is missing, or :path does not start with a slash"));
    }
    let (path, query) = split_target(target);
    Ok(RequestHead {
        method,
        path,
        query,
        authority,
        fields,
        content_length,
        expects_continue,
        is_http10: false,
    })
}

pub fn check_trailers(fields: &FieldList) -> Result<(), Malformed> {
    fields.check_characters()?;
    fields.iter_fields().try_for_each(|(name, value)| match name.starts_with(':') {
        true => Err(Malformed("a trailer is a pseudo-header")),
        false => check_regular_field(name, value),
    })
}

fn check_regular_field(name: &str, value: &[u8]) -> Result<(), Malformed> {
    match name {
        "te" if value.eq_ignore_ascii_case(b"trailers") => Ok(()),
        "te" | "connection" | "keep-alive" | "proxy-connection" | "transfer-encoding" | "upgrade" => {
            Err(Malformed("a field is specific to HTTP/1.1 connections"))
        }
        _ => Ok(()),
    }
}

fn parse_text(value: Option<&[u8]>, is_valid: impl Fn(&[u8]) -> bool) -> Result<&str, Malformed> {
    value
        .filter(|value| !value.is_empty() && is_valid(value))
        .and_then(|value| str::from_utf8(value).ok())
        .ok_or(Malformed(":method or :path is missing or invalid"))
}
