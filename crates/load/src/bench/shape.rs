//! The two companies that the benchmark can imitate. They send the same records a second.

use crate::data::Spec;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// 18M series scraped every 6 s, in one tenant
    Larkspur,
    /// 90M series scraped every 30 s, in 1,000 tenants, with small senders, deploys and more readers
    Wide,
}

impl Shape {
    pub fn spec(self, scale: f64, start_ns: i64) -> Spec {
        match self {
            Self::Larkspur => Spec::larkspur(scale, start_ns),
            Self::Wide => Spec::wide(scale, start_ns),
        }
    }

    pub fn tenants(self, scale: f64) -> usize {
        if self == Self::Wide { ((1000.0 * scale).round() as usize).max(10) } else { 1 }
    }

    /// The share of pods that send requests of their own.
    pub fn small_senders(self) -> f64 {
        if self == Self::Wide { 0.1 } else { 0.0 }
    }

    /// Single queries, further rules, look-ups and whole dashboards, each a second.
    pub fn readers(self, scale: f64) -> [f64; 4] {
        let queries = (200.0 * scale).max(5.0);
        match self {
            Self::Larkspur => [queries, 0.0, 0.0, 0.0],
            Self::Wide => {
                [queries, 500.0 * scale, (20.0 * scale).max(1.0), (10.0 * scale).max(0.5)]
            }
        }
    }
}
