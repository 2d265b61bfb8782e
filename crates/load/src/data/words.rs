//! The vocabulary that names, messages and queries are made from.

#[rustfmt::skip]
pub const NOUNS: &[&str] = &[
    "checkout", "cart", "search", "payment", "catalog", "user", "order", "inventory", "session", "price", "shipment",
    "review", "coupon", "invoice", "account", "message", "image", "address", "refund", "wallet", "ledger", "profile",
    "token", "report", "tenant", "quota", "device", "booking", "ticket", "supplier", "warehouse", "parcel", "tax",
    "subscription", "campaign", "audience", "document", "contract", "forecast", "schedule", "playlist", "comment",
    "webhook", "policy", "license", "reward", "voucher", "transfer", "receipt", "listing",
];
#[rustfmt::skip]
pub const ROLES: &[&str] = &[
    "api", "worker", "gateway", "indexer", "sync", "store", "router", "scheduler", "frontend", "consumer", "cache",
    "exporter",
];
#[rustfmt::skip]
pub const VERBS: &[&str] = &[
    "load", "update", "validate", "create", "resolve", "publish", "refresh", "reserve", "render", "fetch", "merge",
    "delete", "encode", "authorize", "enqueue", "reconcile", "archive", "compute", "verify", "dispatch",
];
#[rustfmt::skip]
pub const OUTCOMES: &[&str] = &[
    "completed", "started", "succeeded after retry", "served from the local cache", "skipped because nothing changed",
    "accepted for background processing", "finished within its deadline", "committed to the primary",
    "deferred until the next batch", "acknowledged by the broker", "fell back to the secondary region",
];
#[rustfmt::skip]
pub const FAILURES: &[&str] = &[
    "context deadline exceeded", "connection reset by peer", "upstream returned 503 Service Unavailable",
    "duplicate key value violates unique constraint", "circuit breaker is open", "too many open connections",
    "i/o timeout", "permission denied for the requested resource", "unexpected end of JSON input",
];
#[rustfmt::skip]
pub const EXCEPTIONS: &[&str] = &[
    "java.net.SocketTimeoutException", "java.lang.IllegalStateException", "java.sql.SQLTransientConnectionException",
    "java.util.concurrent.TimeoutException", "java.io.IOException",
];
#[rustfmt::skip]
pub const USER_AGENTS: &[&str] = &[
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/131.0.0.0 Safari/537.36",
    "Mozilla/5.0 (iPhone; CPU iPhone OS 18_1 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148",
    "Larkspur/8.42.1 (Android 15; Pixel 8) okhttp/4.12.0",
    "Mozilla/5.0 (Macintosh; Intel Mac OS X 10_15_7) AppleWebKit/605.1.15 (KHTML, like Gecko) Version/18.1 Safari/605.1.15",
    "Mozilla/5.0 (X11; Linux x86_64; rv:133.0) Gecko/20100101 Firefox/133.0",
    "Larkspur/8.41.0 (iOS 17.6; iPhone14,5) Alamofire/5.9.1",
    "Go-http-client/2.0", "python-requests/2.32.3", "curl/8.5.0",
];
pub const REGIONS: &[&str] = &["us-east-1", "eu-west-1", "us-west-2", "ap-south-1", "eu-central-1"];
pub const METHODS: &[&str] = &["GET", "GET", "GET", "POST", "POST", "PUT", "DELETE"];
pub const GOOD_STATUSES: &[i64] =
    &[200, 200, 200, 200, 200, 200, 200, 200, 201, 204, 304, 404, 400];
pub const BAD_STATUSES: &[i64] = &[500, 503, 504];

/// Writes a word with a capital first letter.
pub struct Capital<'a>(pub &'a str);

impl std::fmt::Display for Capital<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (first, rest) = self.0.split_at(1);
        write!(formatter, "{}{rest}", char::from(first.as_bytes()[0].to_ascii_uppercase()))
    }
}

/// Writes 128 bits as a version 4 UUID.
pub struct Uuid(pub u64, pub u64);

impl std::fmt::Display for Uuid {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self(high, low) = *self;
        let first = high >> 32;
        let second = (high >> 16) & 0xffff;
        let third = high & 0xfff;
        let fourth = 0x8000 | (low >> 50);
        let fifth = low & 0xffff_ffff_ffff;
        write!(formatter, "{first:08x}-{second:04x}-4{third:03x}-{fourth:04x}-{fifth:012x}")
    }
}

/// Writes the low 32 bits as an IPv4 address.
pub fn address(bits: u64) -> std::net::Ipv4Addr {
    std::net::Ipv4Addr::from_bits(bits as u32)
}
