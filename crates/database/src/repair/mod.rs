//! Everything that runs only because the bucket has lost or damaged an object. `docs/repair.md` lists the cases.
//!
//! Nothing here guesses. Whatever needs a lost object fails with its name, until the object is back
//! or an operator gives it up.

mod closed;
mod fsck;
mod gaps;
mod given_up;
mod kept_files;
mod losses;
mod lost_claims;
mod manifests;
mod old_copies;
mod rest;

pub(crate) use closed::Closed;
pub use fsck::{Check, FsckReport, fsck};
pub use given_up::noted_losses;
pub use losses::{gather_losses, is_damage};
pub(crate) use lost_claims::restore_claims_before;
pub use lost_claims::{keep_noting_leases, lacks_a_claim, restore_lost_claims};
pub use manifests::{check_lost, is_base, replace_manifest};
pub(crate) use rest::claim_without_log;
pub use rest::rest_after_restore;
