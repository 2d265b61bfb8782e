//! Shares a node's places for scans among tenants. A slow client may hold one for hours.

use std::sync::Arc;

use parking_lot::Mutex;
use treering_core::Tenant;

pub struct Places {
    count: usize,
    /// A tenant is listed once for each place that it holds.
    holders: Mutex<Vec<Tenant>>,
}

/// Is given back when dropped.
pub struct Place {
    places: Arc<Places>,
    tenant: Tenant,
}

impl Places {
    pub fn new(count: usize) -> Self {
        Self { count, holders: Mutex::default() }
    }

    /// A tenant gets a place while it holds fewer than are free, so it takes at most half of those
    /// that the others leave.
    pub fn take(self: Arc<Self>, tenant: Tenant) -> Option<Place> {
        let mut holders = self.holders.lock();
        let held = holders.iter().filter(|&holder| *holder == tenant).count();
        let free = self.count - holders.len();
        if held >= free {
            return None;
        }
        holders.push(tenant.clone());
        drop(holders);
        Some(Place { places: self, tenant })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut holders = self.places.holders.lock();
        if let Some(position) = holders.iter().position(|holder| *holder == self.tenant) {
            holders.swap_remove(position);
        }
    }
}
