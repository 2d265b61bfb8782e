//! How a node shows that it belongs to the cluster.

use axum::http::{HeaderMap, HeaderValue};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

pub const HEADER: &str = "x-treering-peer";

/// Stands for the secret, which is never sent.
pub struct Proof(pub HeaderValue);

impl Proof {
    /// A copy of a bucket has the original's secret and members, so the bucket's name is part of the
    /// proof, or a node on the copy would join the original.
    pub fn new(secret: &[u8; 32], bucket: &str) -> Self {
        let digest = Sha256::new_with_prefix(HEADER)
            .chain_update(secret)
            .chain_update(bucket.trim_end_matches('/'));
        let mut proof =
            HeaderValue::try_from(hex::encode(digest.finalize())).expect("hex is a valid header");
        proof.set_sensitive(true);
        Self(proof)
    }

    pub fn is_in(&self, headers: &HeaderMap) -> bool {
        headers.get(HEADER).is_some_and(|given| given.as_bytes().ct_eq(self.0.as_bytes()).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_a_bucket_is_another_cluster() {
        let of = |bucket| Proof::new(&[7; 32], bucket).0;
        assert_eq!(of("s3://telemetry/live"), of("s3://telemetry/live/"));
        assert_ne!(of("s3://telemetry/live"), of("s3://telemetry/restored"));
    }
}
