//! The number under which a database stores a series, which decides its neighbours in files.

/// Files keep series in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id {
    /// The high half of its key, which a metric name fixes but for two bits.
    pub family: u32,
    /// What [`group_of`] said when the series was made. Series of format 1 have 0.
    pub group: u32,
    /// No other series of the family has ever had it in this database.
    pub ordinal: u32,
}

impl Id {
    pub const MIN: Self = Self { family: 0, group: 0, ordinal: 0 };
    pub const MAX: Self = Self { family: u32::MAX, group: u32::MAX, ordinal: u32::MAX };

    pub fn from_format1(id: u64) -> Self {
        Self { family: (id >> 32) as u32, group: 0, ordinal: id as u32 }
    }

    pub fn to_format1(self) -> u64 {
        u64::from(self.family) << 32 | u64::from(self.ordinal)
    }
}

/// Places a series among those that are selected with it.
pub fn group_of(_packed: &str) -> u32 {
    0
}
