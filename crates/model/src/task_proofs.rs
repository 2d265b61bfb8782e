//! One proof of freshness serves all the reads of a task (`node/src/writer/proof.rs`, `node/src/reads.rs`).
//!
//! The model of followers has shown that an owner had not been replaced when a question left, if the
//! standby gives its word, or when a slot was sent, if that is stored. This one checks the counts by
//! which reads skip those proofs. Tasks share runs and scans, so a read answers for every task that has
//! begun on its database's keys, and no task may get an answer from an owner that was replaced before it came.

use stateright::{Model, Property};

use crate::{prove, refute};

const TASKS: usize = 2;
const ROUNDS: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Safeguard {
    /// A word serves the arrivals that had come when its question left, and not when it came back.
    CountBeforeQuestion,
    /// Likewise a slot.
    CountBeforeSlot,
    /// A read waits for a question that leaves after it began to wait.
    NextQuestion,
    /// A task that has waited for the word in vain leaves the proof to the reads.
    OwedWithoutWord,
    /// A read beyond its task's keys counts as a new arrival.
    BeyondKeys,
    /// A new tenure owes a proof, since the tasks that came before it served have passed it over.
    FirstReadProves,
}

struct TaskProofs {
    removed: Option<Safeguard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unsent,
    /// In `begin_task`, for the question of this number or a later one.
    Waiting {
        arrival: u8,
        round: usize,
    },
    Begun,
    /// In `prove`, which began at this count of arrivals.
    Proving {
        arrivals: u8,
        round: usize,
        is_slot_stored: bool,
    },
    Answered,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Task {
    stage: Stage,
    has_keys: bool,
    came_after_takeover: bool,
    /// Its read answers for some task that came after the takeover.
    serves_late_task: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Question {
    arrivals: u8,
    /// Whether the standby was still following, once it has been asked.
    word: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    is_serving: bool,
    is_replaced: bool,
    arrivals: u8,
    owed_by_node: u8,
    owed_by_tenure: u8,
    proven: u8,
    questions: Vec<Question>,
    tasks: [Task; TASKS],
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Serve,
    TakeOver,
    /// `keep_asking`.
    Ask,
    /// `Writer::vouch`, at the standby.
    Vouch(usize),
    Arrive {
        task: usize,
        has_keys: bool,
    },
    /// The task's wait for the word times out.
    GiveUp(usize),
    Read(usize),
    Hear {
        task: usize,
        round: usize,
    },
    StoreSlot(usize),
    HearOfSlot(usize),
}

const FRESH: &str = "no task is answered by an owner that was replaced before it came";

impl TaskProofs {
    fn holds(&self, safeguard: Safeguard) -> bool {
        self.removed != Some(safeguard)
    }

    /// `Rounds::next`.
    fn next_round(&self, state: &State) -> usize {
        state.questions.len().saturating_sub(usize::from(!self.holds(Safeguard::NextQuestion)))
    }

    /// `Reading::reader_of`, and `Writer::prove` up to its wait.
    fn read(&self, state: &mut State, task: usize) {
        if !state.tasks[task].has_keys && self.holds(Safeguard::BeyondKeys) {
            state.arrivals += 1;
            state.owed_by_node = state.arrivals;
        }
        let has_begun = |task: &&Task| !matches!(task.stage, Stage::Unsent | Stage::Waiting { .. });
        let sharers = state.tasks.iter().filter(has_begun).filter(|other| other.has_keys);
        let serves_late_task =
            sharers.chain([&state.tasks[task]]).any(|served| served.came_after_takeover);
        let stage = if state.proven >= state.owed_by_node.max(state.owed_by_tenure) {
            Stage::Answered
        } else {
            let round = self.next_round(state);
            Stage::Proving { arrivals: state.arrivals, round, is_slot_stored: false }
        };
        state.tasks[task] = Task { stage, serves_late_task, ..state.tasks[task] };
    }

    /// The end of `until_vouched`, in `begin_task` or `prove`.
    fn hear(&self, state: &mut State, task: usize, heard: usize) -> Option<()> {
        let question = state.questions[heard];
        question.word.filter(|&is_following| is_following)?;
        let counted_early = self.holds(Safeguard::CountBeforeQuestion);
        let served = if counted_early { question.arrivals } else { state.arrivals };
        state.proven = state.proven.max(served);
        state.tasks[task].stage = match state.tasks[task].stage {
            Stage::Waiting { arrival, round } if round <= heard => {
                state.owed_by_tenure = state.owed_by_tenure.max(arrival);
                Stage::Begun
            }
            Stage::Proving { round, .. } if round <= heard => Stage::Answered,
            _ => return None,
        };
        Some(())
    }
}

impl Model for TaskProofs {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let owed_by_node = self.holds(Safeguard::FirstReadProves).into();
        vec![State { arrivals: 1, owed_by_node, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Serve, TakeOver, Ask]);
        steps.extend((0..state.questions.len()).map(Vouch));
        for task in 0..TASKS {
            steps.extend([false, true].map(|has_keys| Arrive { task, has_keys }));
            steps.extend([GiveUp, Read, StoreSlot, HearOfSlot].map(|step| step(task)));
            steps.extend((0..state.questions.len()).map(|round| Hear { task, round }));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        match step {
            Step::Serve => state.is_serving = true,
            Step::TakeOver => state.is_replaced = true,
            Step::Ask if last.questions.len() < ROUNDS => {
                state.questions.push(Question { arrivals: last.arrivals, word: None });
            }
            Step::Vouch(round) => _ = state.questions[round].word.get_or_insert(!last.is_replaced),
            Step::Arrive { task, has_keys } if last.tasks[task].stage == Stage::Unsent => {
                state.arrivals += 1;
                let stage = match has_keys && last.is_serving {
                    true => {
                        Stage::Waiting { arrival: state.arrivals, round: self.next_round(last) }
                    }
                    false => Stage::Begun,
                };
                let came_after_takeover = last.is_replaced;
                state.tasks[task] =
                    Task { stage, has_keys, came_after_takeover, ..Task::default() };
            }
            Step::GiveUp(task) => {
                let Stage::Waiting { arrival, .. } = last.tasks[task].stage else { return None };
                if self.holds(Safeguard::OwedWithoutWord) {
                    state.owed_by_tenure = last.owed_by_tenure.max(arrival);
                }
                state.tasks[task].stage = Stage::Begun;
            }
            // A task reads any number of times.
            Step::Read(task)
                if last.is_serving
                    && (last.tasks[task].stage == Stage::Begun
                        || last.tasks[task].stage == Stage::Answered
                            && last.tasks[task].has_keys) =>
            {
                self.read(&mut state, task);
            }
            Step::Hear { task, round } => self.hear(&mut state, task, round)?,
            Step::StoreSlot(task) if !last.is_replaced => {
                let Stage::Proving { is_slot_stored, .. } = &mut state.tasks[task].stage else {
                    return None;
                };
                *is_slot_stored = true;
            }
            Step::HearOfSlot(task) => {
                let Stage::Proving { arrivals, is_slot_stored: true, .. } = last.tasks[task].stage
                else {
                    return None;
                };
                let counted_early = self.holds(Safeguard::CountBeforeSlot);
                state.proven =
                    last.proven.max(if counted_early { arrivals } else { last.arrivals });
                state.tasks[task].stage = Stage::Answered;
            }
            _ => return None,
        }
        (state != *last).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn is_answered(task: &Task) -> bool {
            task.stage == Stage::Answered
        }
        vec![
            Property::always(FRESH, |_, state: &State| {
                !state.tasks.iter().any(|task| is_answered(task) && task.serves_late_task)
            }),
            Property::sometimes("one word serves both tasks", |_, state: &State| {
                let word = Question { arrivals: 1 + TASKS as u8, word: Some(true) };
                state.questions == [word] && state.tasks.iter().all(is_answered)
            }),
            Property::sometimes("a read does not wait for a later task", |_, state: &State| {
                let [first, second] = &state.tasks;
                is_answered(first) && second.came_after_takeover && second.stage != Stage::Begun
            }),
        ]
    }
}

#[test]
fn one_proof_serves_all_of_a_tasks_reads() {
    prove("task proofs", TaskProofs { removed: None });
}

#[test]
fn each_safeguard_of_a_tasks_proof_is_needed() {
    use Safeguard::*;
    for safeguard in [
        CountBeforeQuestion,
        CountBeforeSlot,
        NextQuestion,
        OwedWithoutWord,
        BeyondKeys,
        FirstReadProves,
    ] {
        refute(safeguard, TaskProofs { removed: Some(safeguard) }, FRESH);
    }
}
