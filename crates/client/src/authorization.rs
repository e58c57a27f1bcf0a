//! The client's token, and the resume ticket with which a node skips that token's signature check.

use http::header::AUTHORIZATION;
use http::{HeaderMap, HeaderValue};
use parking_lot::RwLock;

use crate::error::ClientError;

const TICKET_HEADER: &str = "stream-resume-ticket";

/// Both values are marked as sensitive, so that `Debug` omits them.
#[derive(Debug)]
struct Token {
    header_value: HeaderValue,
    ticket: Option<HeaderValue>,
}

#[derive(Debug, Default)]
pub(crate) struct Authorization(RwLock<Option<Token>>);

impl Authorization {
    pub fn set_token(&self, token: &str) -> Result<(), ClientError> {
        let mut header_value = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| ClientError::InvalidArgument("the token is not a JWT".to_owned()))?;
        header_value.set_sensitive(true);
        let mut token = self.0.write();
        let ticket =
            token.take().filter(|token| token.header_value == header_value).and_then(|token| token.ticket);
        *token = Some(Token { header_value, ticket });
        Ok(())
    }

    pub fn add_headers(&self, headers: &mut HeaderMap, is_read: bool) {
        let Some(token) = &*self.0.read() else { return };
        headers.insert(AUTHORIZATION, token.header_value.clone());
        if let Some(ticket) = token.ticket.as_ref().filter(|_| is_read) {
            headers.insert(TICKET_HEADER, ticket.clone());
        }
    }

    /// Keeps the ticket in `response_headers`, unless the token has changed since the request with `sent_value`.
    pub fn record_ticket(&self, sent_value: &HeaderValue, response_headers: &HeaderMap) {
        let Some(ticket) = response_headers.get(TICKET_HEADER) else { return };
        if let Some(token) = &mut *self.0.write()
            && token.header_value == sent_value
            && token.ticket.as_ref() != Some(ticket)
            // The copy does not keep the connection's read buffer allocated.
            && let Ok(ticket) = HeaderValue::from_bytes(ticket.as_bytes())
        {
            token.ticket.insert(ticket).set_sensitive(true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn send_a_ticket_only_on_reads_with_its_own_token() {
        let authorization = Authorization::default();
        let build_headers = |is_read| {
            let mut headers = HeaderMap::new();
            authorization.add_headers(&mut headers, is_read);
            headers
        };
        let response_headers =
            HeaderMap::from_iter([(TICKET_HEADER.parse().unwrap(), "ticket".parse().unwrap())]);
        authorization.set_token("old").unwrap();
        let old_value = build_headers(true)[AUTHORIZATION].clone();
        authorization.record_ticket(&old_value, &response_headers);
        authorization.set_token("old").unwrap();
        assert_eq!(build_headers(true)[TICKET_HEADER], "ticket");
        assert!(!build_headers(false).contains_key(TICKET_HEADER));
        authorization.set_token("new").unwrap();
        authorization.record_ticket(&old_value, &response_headers);
        assert!(!build_headers(true).contains_key(TICKET_HEADER));
    }
}
