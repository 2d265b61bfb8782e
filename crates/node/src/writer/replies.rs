//! How many of an owner's replies to writes were late in the last second.

use std::{collections::VecDeque, time::Duration};

use treering_map::{message::Lateness, timers::WRITE_TARGET};

const WINDOW: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(100);

/// Each step of the window that had a reply, with when it began. Oldest first.
#[derive(Default)]
pub(super) struct Replies(VecDeque<(Duration, Lateness)>);

impl Replies {
    pub fn note(&mut self, took: Duration, now: Duration) {
        if self.0.back().is_none_or(|&(began_at, _)| now >= began_at + STEP) {
            self.0.retain(|&(began_at, _)| now < began_at + WINDOW);
            self.0.push_back((now, Lateness::default()));
        }
        let (_, counts) = self.0.back_mut().expect("a step is under way");
        counts.answered += 1;
        counts.late += u32::from(took > WRITE_TARGET);
    }

    pub fn lateness(&self, now: Duration) -> Lateness {
        let recent = self.0.iter().filter(|&&(began_at, _)| now < began_at + WINDOW);
        recent.fold(Lateness::default(), |sum, (_, counts)| Lateness {
            answered: sum.answered + counts.answered,
            late: sum.late + counts.late,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_second_counts() {
        let millis = Duration::from_millis;
        let mut replies = Replies::default();
        for at in (0..3000).step_by(10) {
            replies.note(millis(if at < 2500 { 501 } else { 500 }), millis(at));
        }
        assert_eq!(replies.lateness(millis(2999)), Lateness { answered: 100, late: 50 });
        assert_eq!(replies.lateness(millis(3499)), Lateness { answered: 50, late: 0 });
        assert_eq!(replies.lateness(millis(4000)), Lateness::default());
    }
}
