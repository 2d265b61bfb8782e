//! Larkspur's monthly bill, from the use measured in one run.

use serde::Serialize;

use super::meter::StoreCounts;

const MONTH_S: f64 = 30.0 * 86_400.0;
const DOLLARS_PER_CORE: f64 = 25.0;
const DOLLARS_PER_MEMORY_GIB: f64 = 3.30;
pub const DOLLARS_PER_BUCKET_GB: f64 = 0.023;
pub const DOLLARS_PER_DISK_GB: f64 = 0.08;
const DOLLARS_PER_PUT: f64 = 5e-6;
const DOLLARS_PER_GET: f64 = 0.4e-6;
const DOLLARS_PER_GB_ACROSS_ZONES: f64 = 0.02;
const LARKSPUR_WRITERS: f64 = 12.0;
/// Over three zones.
const SHARE_ACROSS_ZONES: f64 = 2.0 / 3.0;

pub struct Measured {
    pub cpu_s: f64,
    pub peak_memory_bytes: f64,
    pub processes: usize,
    pub store: StoreCounts,
    /// What these records take once they have settled, if that is known.
    pub stored_bytes: Option<f64>,
    /// How long Larkspur takes to send as many records.
    pub larkspur_s: f64,
    /// The share of Larkspur's series that were active at the peak.
    pub peak_scale: f64,
    /// The time over which `store` counted.
    pub elapsed_s: f64,
    pub dollars_per_gb: f64,
    pub bytes_between_nodes: f64,
    pub bytes_across_zones: f64,
    /// The cores and GiB of each writer's machine, if they are known.
    pub machine: Option<(f64, f64)>,
}

#[derive(Debug, Serialize)]
pub struct Bill {
    cores: f64,
    memory_gib: f64,
    stored_tb: Option<f64>,
    cpu_dollars: f64,
    memory_dollars: f64,
    storage_dollars: Option<f64>,
    request_dollars: f64,
    total_dollars: Option<f64>,
    /// Most requests follow the number of writers and not the load, so a small run overstates them.
    total_dollars_if_requests_follow_writers: Option<f64>,
    /// With the writers' whole machines in place of the CPU and memory that they used.
    total_dollars_as_provisioned: Option<f64>,
    between_nodes_mb_per_second: Option<f64>,
    /// In no total.
    three_zones_dollars: Option<f64>,
    /// As measured, if the nodes have zones. In no total either.
    cross_zone_dollars: Option<f64>,
}

impl Measured {
    pub fn bill(&self) -> Bill {
        let cores = self.cpu_s / self.larkspur_s;
        let memory_gib = self.peak_memory_bytes / self.peak_scale / f64::from(1 << 30);
        let stored_gb = self.stored_bytes.map(|bytes| bytes / self.larkspur_s * MONTH_S / 1e9);
        let cpu_dollars = cores * DOLLARS_PER_CORE;
        let memory_dollars = memory_gib * DOLLARS_PER_MEMORY_GIB;
        let storage_dollars = stored_gb.map(|gb| gb * self.dollars_per_gb);
        let StoreCounts { get, head, put, list, .. } = self.store;
        let spent = (put + list) * DOLLARS_PER_PUT + (get + head) * DOLLARS_PER_GET;
        let request_dollars = spent / self.larkspur_s * MONTH_S;
        let by_writers =
            spent / self.elapsed_s * MONTH_S * LARKSPUR_WRITERS / self.processes as f64;
        let rest = storage_dollars.map(|storage| cpu_dollars + memory_dollars + storage);
        let machines = self.machine.map(|(cores, gib)| {
            LARKSPUR_WRITERS * (cores * DOLLARS_PER_CORE + gib * DOLLARS_PER_MEMORY_GIB)
        });
        let between_nodes =
            Some(self.bytes_between_nodes / self.larkspur_s).filter(|&bytes| bytes > 0.0);
        Bill {
            total_dollars_as_provisioned: machines
                .zip(storage_dollars)
                .map(|(machines, storage)| machines + storage + by_writers),
            between_nodes_mb_per_second: between_nodes.map(|bytes| bytes / 1e6),
            three_zones_dollars: between_nodes.map(|bytes| {
                bytes * MONTH_S / 1e9 * SHARE_ACROSS_ZONES * DOLLARS_PER_GB_ACROSS_ZONES
            }),
            cross_zone_dollars: (self.bytes_across_zones > 0.0).then(|| {
                self.bytes_across_zones / self.larkspur_s * MONTH_S / 1e9
                    * DOLLARS_PER_GB_ACROSS_ZONES
            }),
            cores,
            memory_gib,
            stored_tb: stored_gb.map(|gb| gb / 1000.0),
            cpu_dollars,
            memory_dollars,
            storage_dollars,
            request_dollars,
            total_dollars: rest.map(|rest| rest + request_dollars),
            total_dollars_if_requests_follow_writers: rest.map(|rest| rest + by_writers),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenth_of_larkspur_is_billed_as_ten_such_clusters() {
        let measured = Measured {
            cpu_s: 200.0,
            peak_memory_bytes: f64::from(1 << 30),
            processes: 3,
            store: StoreCounts { put: 100.0, ..Default::default() },
            stored_bytes: Some(1e8),
            larkspur_s: 10.0,
            peak_scale: 0.1,
            elapsed_s: 100.0,
            dollars_per_gb: DOLLARS_PER_BUCKET_GB,
            bytes_between_nodes: 3e8,
            bytes_across_zones: 1e8,
            machine: Some((3.0, 8.0)),
        };
        let bill = measured.bill();
        let provisioned = 12.0 * (75.0 + 26.4) + 596.16 + 4.0 * 12.96;
        assert!((bill.total_dollars_as_provisioned.unwrap() - provisioned).abs() < 1e-6);
        assert!((bill.three_zones_dollars.unwrap() - 1036.8).abs() < 1e-6);
        assert!((bill.cross_zone_dollars.unwrap() - 518.4).abs() < 1e-6);
        // 20 cores, 10 GiB and 25,920 GB. One PUT a second costs $12.96, and there are ten, or four.
        assert!(
            (bill.total_dollars.unwrap() - (500.0 + 33.0 + 596.16 + 129.6)).abs() < 1e-6,
            "{bill:?}"
        );
        assert!(
            (bill.total_dollars.unwrap()
                - bill.total_dollars_if_requests_follow_writers.unwrap()
                - 6.0 * 12.96)
                .abs()
                < 1e-6
        );
    }
}
