//! The streams that come to a writer together with their databases, after a takeover or a cutover.
//!
//! The limit on streams depends on the order in which they came, and counts those that have just
//! left. A new owner knows neither, so it also takes any streams that some order would have admitted.
//! Nor does it know which service has only now run away, so each is weighed without the largest other one.
//! The streams of a past time are judged alike, since history comes in any order.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};

/// One tenant's.
#[derive(Debug, Default)]
pub(crate) struct Arrivals {
    streams: HashSet<u64>,
    by_service: HashMap<u32, usize>,
    /// How many services have each number of streams.
    sizes: BTreeMap<usize, usize>,
    /// Services that brought more than any owner admits of one. They are not among `sizes`.
    runaways: HashSet<u32>,
}

impl Arrivals {
    /// Notes a stream, unless they would then be too many in any order. Returns whether it is noted.
    pub fn admit(&mut self, stream: u64, service: u32, limit: usize) -> bool {
        if self.streams.contains(&stream) {
            return true;
        } else if self.runaways.contains(&service) || self.streams.len() / 2 >= limit {
            return false;
        }
        let size = self.by_service.get(&service).copied().unwrap_or(0);
        if 2 * size >= limit {
            // Its share with the last owner may have been far smaller, so it must displace nobody.
            self.runaways.insert(service);
            self.resize(size, 0);
            return false;
        }
        self.resize(size, 0);
        let fits = self.streams.len() < limit / 2 || self.fits_with(size + 1, limit);
        self.resize(0, size + usize::from(fits));
        if !fits {
            return false;
        }
        self.by_service.insert(service, size + 1);
        self.streams.insert(stream)
    }

    pub fn contains(&self, stream: u64) -> bool {
        self.streams.contains(&stream)
    }

    pub fn len(&self) -> usize {
        self.streams.len()
    }

    /// Whether a service of this size fits in place of the largest.
    fn fits_with(&mut self, size: usize, limit: usize) -> bool {
        let largest = self.sizes.keys().next_back().copied().unwrap_or(0);
        self.resize(largest, size);
        let fits = self.fits(limit);
        self.resize(size, largest);
        fits
    }

    /// The largest service first is the order that admits the most.
    fn fits(&self, limit: usize) -> bool {
        let mut total = 0;
        self.sizes.iter().rev().all(|(&size, &services)| {
            total += size * services;
            total + size - 1 <= limit
        })
    }

    fn resize(&mut self, from: usize, to: usize) {
        if let Some(services @ 2..) = self.sizes.remove(&from) {
            self.sizes.insert(from, services - 1);
        }
        if to > 0 {
            *self.sizes.entry(to).or_default() += 1;
        }
    }
}
