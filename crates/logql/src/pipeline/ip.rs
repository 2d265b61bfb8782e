//! `ip("…")`, which finds an address of a given network or range anywhere in a text.

use std::{net::IpAddr, ops::RangeInclusive};

use ipnet::IpNet;

#[derive(Clone, Debug)]
pub struct Addresses(RangeInclusive<IpAddr>);

impl Addresses {
    /// Takes `10.0.0.1`, `10.0.0.0/8` or `10.0.0.1-10.0.0.9`, in IPv4 or IPv6.
    pub fn new(pattern: &str) -> Result<Self, String> {
        let network = pattern.parse::<IpNet>().map(|net| (net.network(), net.broadcast()));
        let range = || {
            let (first, last) = pattern.split_once('-').unwrap_or((pattern, pattern));
            Some((first.parse().ok()?, last.parse().ok()?))
        };
        match network.ok().or_else(range) {
            Some((first, last)) if first <= last && first.is_ipv4() == last.is_ipv4() => {
                Ok(Self(first..=last))
            }
            _ => Err(format!("ip: invalid pattern: {pattern:?}")),
        }
    }

    pub fn found_in(&self, text: &str) -> bool {
        let six = self.0.start().is_ipv6();
        let belongs = |c: char| {
            c == '.' || c.is_ascii_digit() || (six && (c == ':' || c.is_ascii_hexdigit()))
        };
        text.split(|c| !belongs(c))
            .filter(|word| word.len() > 2)
            .any(|word| word.parse::<IpAddr>().is_ok_and(|address| self.0.contains(&address)))
    }
}
