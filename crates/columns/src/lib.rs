//! Column codecs and token filters for logs and spans.
