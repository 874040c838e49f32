//! Named writers and state machines share one topic, which is raised, and trimmed behind snapshots.
//!
//! The state counts how often each entry's text was applied. Every text is appended at most once.

use std::collections::{BTreeMap, BTreeSet};

use sennit::{AcrossRegions, Client, Entry, NewEntry, Retain, StateError, StateMachine, StateOptions, Topic};
use sennit_wire::Origin;

use super::{Program, Run};
use crate::Tally;
use crate::rng::RngExt;

const TOPIC: &str = "ledger";

type State = BTreeMap<String, u32>;

#[derive(Default)]
pub struct Notes {
    acknowledged: BTreeMap<Origin, BTreeSet<String>>,
    judged: usize,
}

async fn open(client: &Client, topic: &Topic, every: Option<u64>) -> Result<StateMachine<State>, StateError> {
    let apply = |state: &mut State, entry: &Entry| {
        *state.entry(String::from_utf8_lossy(&entry.data).into()).or_default() += 1;
    };
    let options = StateOptions { snapshot_every: every, trim: true };
    let machine = client.session().state_machine("counts", topic, State::new(), apply, options).await?;
    Ok(machine.across_regions(AcrossRegions::Commuting))
}

fn judge<'a>(state: &State, due: impl IntoIterator<Item = &'a String>) {
    assert_eq!(state.iter().find(|(_, count)| **count > 1), None, "a state has an entry twice");
    assert_eq!(due.into_iter().find(|it| !state.contains_key(*it)), None, "a state lacks an entry");
}

impl Program {
    fn acknowledge(&self, text: String) {
        self.books.borrow_mut().states.acknowledged.entry(self.client.origin()).or_default().insert(text);
    }

    /// It opens its name again after each failure or dropped call, and asks what is there.
    pub(super) async fn write_by_name(mut self) {
        let (topic, name) = (self.topic(TOPIC).await, format!("writer-{}", self.client.origin().0));
        while self.rest(4).await {
            let Ok(writer) = self.client.writer(&name).await else { continue };
            for number in 1.. {
                let (text, key) = (format!("{name} {number}"), (number % 7).to_string());
                let Ok(is_committed) = writer.was_committed(number, [topic.key(&key)]) else { break };
                if !is_committed {
                    let pending = writer.submit(number, [&topic], NewEntry::new(text.clone()).key(key)).await;
                    if self.random.one_in(20) || !matches!(self.cancel_sometimes(pending).await, Some(Ok(_)))
                    {
                        break;
                    }
                }
                self.acknowledge(text);
                if !is_committed && self.random.one_in(40) {
                    self.raise(TOPIC).await;
                }
                if !is_committed && !self.rest(12).await {
                    break;
                }
            }
        }
    }

    pub(super) async fn keep_state(mut self) {
        let topic = self.topic(TOPIC).await;
        while self.rest(10).await {
            let every = self.random.pick(&[None, Some(10), Some(40)]);
            let mut machine = match open(&self.client, &topic, every).await {
                Err(error) if error.is_retryable() => continue,
                opened => opened.expect("a state machine opens"),
            };
            while !self.random.one_in(40) && self.rest(20).await {
                if let Err(error) = self.use_state(&mut machine).await {
                    assert!(
                        error.is_retryable() || error.is_unknown(),
                        "a state machine failed for good: {error}"
                    );
                }
            }
        }
    }

    async fn use_state(&mut self, machine: &mut StateMachine<State>) -> Result<(), StateError> {
        let due =
            self.books.borrow().states.acknowledged.get(&self.client.origin()).cloned().unwrap_or_default();
        let text = format!("update {}", self.random.u64(..));
        match self.random.u32(..3) {
            0 => _ = self.cancel_sometimes(machine.follow()).await.transpose()?.inspect(|it| judge(it, [])),
            1 => {
                _ = self.cancel_sometimes(machine.catch_up()).await.transpose()?.inspect(|it| judge(it, &due))
            }
            _ => {
                let decide = |state: &State| {
                    judge(state, &due);
                    Ok::<_, ()>(text.clone())
                };
                let update = machine.update([self.random.u32(..7).to_string()], decide);
                self.cancel_sometimes(update).await.transpose()?.inspect(|_| self.acknowledge(text.clone()));
            }
        }
        self.books.borrow_mut().states.judged += 1;
        Ok(())
    }
}

impl Run {
    pub(super) fn prepare_states(&mut self) {
        let created =
            self.call(Origin(0), async |client| client.create_topic_with(TOPIC, 1, Retain::Forever).await);
        created.expect("nothing fails yet");
    }

    pub(super) fn judge_states(&mut self, tally: &mut Tally) {
        for region in self.world.regions() {
            let state = self.call(region, async |client| {
                let topic = client.topic(TOPIC).await.expect("nothing fails now");
                open(&client, &topic, None).await.expect("a state machine opens").state().clone()
            });
            judge(&state, self.books.borrow().states.acknowledged.values().flatten());
        }
        tally.add_evidence("calls of state machines", self.books.borrow().states.judged);
    }
}
