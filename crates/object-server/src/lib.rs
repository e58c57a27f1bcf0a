//! S3-compatible object server with fault injection.
