//! Lets the simulation remove one safeguard at a time, to show that its checks can fail.
//!
//! Without the feature that the simulation turns on, every safeguard holds, and no switch is compiled.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safeguard {
    /// A successor seals its predecessor's log.
    Seal,
    /// An owner gives up when the manifest names a higher token.
    ManifestToken,
    /// No record at or past the horizon is routed.
    Horizon,
    /// Beside each read, a querier asks the bucket whether its map is out of date, and it heeds a
    /// manifest that says so.
    Confirmation,
    /// A slot is acknowledged only when all before it are stored.
    StoredPrefix,
    /// After a read has arrived, its owner has its standby's word or stores a slot.
    Proof,
    /// An owner's proof covers the standbys on the querier's map, which may be newer than its own.
    Generation,
    /// Only a node that still follows under that token gives the word.
    OnlyFollowerVouches,
    /// An owner that learns of a dismissed standby answers no read until it has stored a slot.
    Fence,
    /// A promoted standby serves only if the map still names it after its seal.
    StillNamed,
    /// A follower answers a read once it has reached the position that the owner gave for that read.
    ReachPosition,
    /// A follower asks for that position after the last task or survey that the read must serve.
    PositionAfterTask,
    /// The word that comes with a call for a position is proof only if it is the owner's standby's.
    OnlyStandbysWord,
    /// A follower passes over trimmed slots only by taking a manifest that covers them.
    NoSkip,
    /// A follower applies no slot that its owner has not announced.
    ApplyAnnounced,
    /// Only a replay that began with the claimed manifest takes an object that it cannot find for lost.
    LossByClaim,
    /// An owner that turns follower remembers which of its records it has frozen.
    FreezeOutlastsRelease,
    /// It opens no table anew over a flush that ends before its release, since it has kept no slot from before.
    KeptSinceRelease,
    /// An epoch that leaves the archive gets owners only once a backup has that.
    OwnerAwaitsBackup,
    /// Readers drop repeats. It belongs to the engines, so only the test engine asks.
    #[cfg(feature = "removable-safeguards")]
    Deduplication,
}

#[cfg(not(feature = "removable-safeguards"))]
pub const fn holds(_: Safeguard) -> bool {
    true
}

#[cfg(feature = "removable-safeguards")]
thread_local! {
    pub static REMOVED: std::cell::Cell<Option<Safeguard>> = const { std::cell::Cell::new(None) };
}

#[cfg(feature = "removable-safeguards")]
pub fn holds(safeguard: Safeguard) -> bool {
    REMOVED.get() != Some(safeguard)
}
