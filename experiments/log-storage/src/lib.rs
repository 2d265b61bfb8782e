//! Blocks of Larkspur's lines, and a CPU clock.

use treering_load::data::{Line, SECOND_NS, Spec, World};

const START_NS: i64 = 1_799_151_747 * SECOND_NS;

/// One block for each of 20 services, which cover every format, by stream and then by time.
pub fn blocks(rows: usize) -> Vec<Vec<Line>> {
    let world = World::new(Spec::larkspur(1.0 / 12.0, START_NS));
    let block = |slots: &[usize]| {
        let each = rows.div_ceil(slots.len()) as u64;
        let numbers = slots.iter().flat_map(|&slot| (0..each).map(move |number| (slot, number)));
        let lines = numbers.take(rows).map(|(slot, number)| {
            let mut line = Line::default();
            world.line(slot, number, &mut line);
            line
        });
        lines.collect()
    };
    world.services[20..40].iter().map(|service| block(&service.slots)).collect()
}

/// The result, and the least CPU nanoseconds of three runs.
pub fn timed<T>(mut work: impl FnMut() -> T) -> (T, f64) {
    let runs = (0..3).map(|_| {
        let start = cpu_time::ThreadTime::now();
        (work(), start.elapsed().as_nanos() as f64)
    });
    runs.min_by(|a, b| a.1.total_cmp(&b.1)).unwrap()
}
