//! Sans-I/O request routing, retries and tail subscriptions.
