//! Groups that start at every kind of place in several regions, and are moved and reset on both sides of splits.
//!
//! A group **owes** an order if some creator's start had it. Once it has been reset, it owes those that every reset's start had.
//! Each that it owes must get a result. One that gets two must be among those that the group reports as repeated.

use std::collections::{BTreeMap, BTreeSet};

use sennit::{
    Bookmark, Client, Entry, GroupError, GroupMove, GroupOptions, GroupOrder, GroupStatus, ReadError, Retain,
    Start, Topic, Until,
};
use sennit_wire::{Origin, Stamp};

use super::{Program, ROUNDS, Run, read_rest};
use crate::Tally;
use crate::rng::{RngExt, ms};

const GROUPS: usize = 4;

/// The first orders are on both, and one's copies of those are gone before any group starts.
const TOPICS: [&str; 2] = ["orders", "refunds"];
const RESULTS: &str = "results";

#[derive(Default)]
pub struct Notes {
    /// The topic that has every order.
    kept: &'static str,
    /// In the order that their appends began. Those that were acknowledged have their stamps.
    orders: Vec<Option<Stamp>>,
    groups: Vec<Group>,
}

#[derive(Clone, Default)]
struct Group {
    name: String,
    topics: Vec<&'static str>,
    order: GroupOrder,
    /// What its operators may do. Each that is left out makes its check stricter.
    moves: Vec<GroupMove>,
    may_be_reset: bool,
    creations: Vec<Span>,
    /// Those that failed are here too, unless that was certain.
    resets: Vec<Span>,
    was_reset: bool,
    /// How many orders had begun when it was last told to run in every region.
    everywhere_since: Option<usize>,
}

/// The orders that a start certainly has.
#[derive(Clone)]
struct Span {
    /// It has those that began after so many.
    after: usize,
    /// A plain reader from the same start got these.
    read: BTreeSet<Stamp>,
}

impl Group {
    fn owes(&self, number: usize, stamp: Stamp) -> bool {
        let has = |span: &Span| number >= span.after || span.read.contains(&stamp);
        (self.was_reset || self.creations.iter().any(has)) && self.resets.iter().all(has)
    }
}

impl Program {
    pub(super) async fn place_orders(mut self) {
        let (session, topics) = (self.client.session(), self.topics(&TOPICS).await);
        let kept = self.books.borrow().groups.kept;
        let kept = self.topic(kept).await;
        while self.rest(12).await {
            let mut keys = vec![kept.key([self.random.u8(..)])];
            for _ in 0..self.random.u32(..3) {
                keys.push(topics[self.random.usize(..2)].key([self.random.u8(..)]));
            }
            let number = self.orders_begun();
            self.books.borrow_mut().groups.orders.push(None);
            let stamp = session.append_atomic(keys, "order").await.ok();
            self.books.borrow_mut().groups.orders[number] = stamp;
            if self.random.one_in(80) {
                let name = self.random.pick(&TOPICS);
                self.raise(name).await;
            }
        }
    }

    fn orders_begun(&self) -> usize {
        self.books.borrow().groups.orders.len()
    }

    fn note(&self, index: usize, change: impl FnOnce(&mut Group)) {
        change(&mut self.books.borrow_mut().groups.groups[index]);
    }

    async fn topics(&mut self, names: &[&str]) -> Vec<Topic> {
        let mut topics = Vec::new();
        for name in names {
            topics.push(self.topic(name).await);
        }
        topics
    }

    async fn any_start(&mut self, topics: &[Topic]) -> Result<Start, ReadError> {
        let session = self.client.session();
        let entries = read_rest(session.read(topics, Start::Oldest, Until::End).await?).await?;
        // The other kinds could reach back to the copies that are gone.
        let kinds = if topics.len() == 1 { 9 } else { 5 };
        Ok(match (self.random.u32(..kinds), self.random.choice(&entries)) {
            (0..2, _) | (_, None) => Start::Oldest,
            (2, _) => Start::End,
            (3..5, _) => {
                // Each topic's first shard has a place of its own.
                let (mut pieces, mut reader) =
                    (Vec::new(), session.read(topics, Start::Oldest, Until::End).await?);
                let firsts = Vec::from_iter(topics.iter().map(|it| (it.id().shard(0), it.id().shard(0))));
                let others =
                    Vec::from_iter(topics.iter().map(|it| (it.id().shard(1), it.id().shard_range().1)));
                for ranges in if self.random.bool() { [firsts, others] } else { [others, firsts] } {
                    for _ in 0..=self.random.usize(..=entries.len() / 2) {
                        reader.next().await.transpose()?;
                    }
                    pieces.push(reader.bookmark().split_ranges(&ranges).expect("it has whole topics"));
                }
                Start::Bookmark(Bookmark::join(&pieces).expect("they share no shard"))
            }
            (5, _) => Start::Beginning,
            (6, _) => Start::Last(self.random.u64(..20)),
            (7, Some(entry)) => Start::Stamp(entry.stamp),
            (_, Some(entry)) => Start::Time(entry.time()),
        })
    }

    /// The group has just been given this start, so a reader from there gets nothing that the group should not.
    async fn span_of(&self, topics: &[Topic], start: Start) -> Span {
        let after = self.orders_begun();
        let entries = async { read_rest(self.client.session().read(topics, start, Until::End).await?).await };
        Span { after, read: entries.await.iter().flatten().map(|it| it.stamp).collect() }
    }

    async fn work(mut self, index: usize, group: Group) {
        let (topics, results) = (self.topics(&group.topics).await, self.topic(RESULTS).await);
        loop {
            match self.join_and_work(index, &group, &topics, &results).await {
                Ok(()) if self.random.bool() => return,
                // A member that must create its group ends if it loses that to a rival.
                Ok(()) | Err(GroupError::Exists) => {}
                Err(
                    GroupError::Expired
                    | GroupError::Trimmed { .. }
                    | GroupError::Read(ReadError::Trimmed { .. }),
                ) if self.forgets => {}
                Err(error) => {
                    assert!(error.is_retryable(), "a member of {} failed for good: {error}", group.name)
                }
            }
            self.rest(40).await;
        }
    }

    async fn join_and_work(
        &mut self,
        index: usize,
        group: &Group,
        topics: &[Topic],
        results: &Topic,
    ) -> Result<(), GroupError> {
        let (session, start) = (self.client.session(), self.any_start(topics).await?);
        let options =
            GroupOptions { start: start.clone(), order: Some(group.order), ..GroupOptions::default() };
        let creating = GroupOptions { requires_start: true, ..options.clone() };
        let mut member = match session.join_group(&group.name, topics, creating).await {
            Err(GroupError::Exists) => session.join_group(&group.name, topics, options).await?,
            created => {
                let member = created?;
                trace!("readers: {} is created in {} from {start:?}", group.name, self.client.origin());
                // That also lets a member into a group that has expired, which may go on from a plan that is left.
                if !(self.forgets && matches!(start, Start::Oldest)) {
                    let span = self.span_of(topics, start).await;
                    self.note(index, |it| it.creations.push(span));
                }
                member
            }
        };
        while !self.random.one_in(20) {
            let limit = self.random.usize(1..8);
            let Some(batch) = self.cancel_sometimes(member.next_batch(limit)).await.flatten() else {
                continue;
            };
            match batch {
                Err(error) if error.is_retryable() => {}
                Ok(_) if self.random.one_in(5) => member.rewind(),
                batch => {
                    let commit = member.commit_with([results], result(&group.name, &batch?));
                    self.cancel_sometimes(commit).await;
                }
            }
            self.rest(10).await;
        }
        Ok(())
    }

    async fn steer(mut self, index: usize, group: Group) {
        let (name, region) = (&group.name, self.client.origin());
        if group.may_be_reset && self.random.bool() {
            let topics = self.topics(&group.topics).await;
            let Ok(start) = self.any_start(&topics).await else { return };
            let outcome = self.client.reset_group(name, start.clone()).await;
            trace!("readers: {name} is reset in {region} to {start:?}: {outcome:?}");
            if !matches!(outcome, Err(GroupError::NotHome { .. } | GroupError::Unknown(_))) {
                let span = self.span_of(&topics, start).await;
                self.note(index, |it| it.resets.push(span));
                self.note(index, |it| it.was_reset |= outcome.is_ok());
            }
        } else {
            let to = self.random.pick(&group.moves);
            let outcome = self.client.move_group(name, to).await;
            trace!("readers: {name} is moved in {region}, {to:?}: {outcome:?}");
            let since = (to == GroupMove::EveryRegion).then(|| self.orders_begun());
            self.note(index, |it| it.everywhere_since = since.or(it.everywhere_since));
        }
    }
}

/// The group's name, and the orders' stamps.
fn result(name: &str, orders: &[Entry]) -> String {
    orders.iter().fold(name.into(), |text, order| format!("{text} {}", order.stamp))
}

async fn finish_work(client: &Client, group: &Group) -> Result<(), GroupError> {
    let (options, results) =
        (GroupOptions { until: Until::End, ..GroupOptions::default() }, client.topic(RESULTS).await?);
    let topics = client.group_place(&group.name).await?.topics;
    let mut member = client.session().join_group(&group.name, topics, options).await?;
    while let Some(orders) = member.next_batch(100).await.transpose()? {
        member.commit_with([&results], result(&group.name, &orders)).await?;
    }
    member.leave().await;
    Ok(())
}

fn is_reported(status: &GroupStatus, order: Stamp) -> bool {
    let parse = |text: &String| text.parse::<Stamp>().expect("it is a stamp");
    status.repeated.iter().flat_map(|it| &it.entries).any(|range| {
        let (after, through) = (range.after.as_ref().map(parse), parse(&range.through));
        through.origin() == order.origin() && after < Some(order) && order <= through
    })
}

impl Run {
    pub(super) fn prepare_groups(&mut self) {
        let mut names = TOPICS;
        self.random.shuffle(&mut names);
        let ([kept, lost], shards, expires) = (names, self.random.u32(1..=3), self.random.bool());
        let orders = self.call(Origin(0), async move |client| {
            let retain = if expires { Retain::For(ms(1000)) } else { Retain::Default };
            client.create_topic_with(RESULTS, 1, Retain::Forever).await?;
            let topics = [
                client.create_topic(kept, shards).await?,
                client.create_topic_with(lost, shards, retain).await?,
            ];
            let mut orders = Vec::new();
            for key in ["a", "b", "c"] {
                orders.push(Some(
                    client.session().append_atomic(topics.iter().map(|it| it.key(key)), "order").await?,
                ));
            }
            Ok::<_, GroupError>(orders)
        });
        self.books.borrow_mut().groups =
            Notes { kept, orders: orders.expect("nothing fails yet"), groups: Vec::new() };
        self.wait(ms(1000));
        for region in self.world.regions() {
            while !self.call(region, async move |client| {
                drop_copies(&client, lost, expires).await.expect("nothing fails yet")
            }) {
                self.wait(ms(500));
            }
        }
        self.call(Origin(0), async move |client| client.set_retention(lost, Retain::Default).await)
            .expect("nothing fails yet");
        self.wait(ms(1000));
        for index in 0..GROUPS {
            let mut moves = vec![GroupMove::HereByForce, GroupMove::EveryRegion];
            moves.retain(|_| self.random.bool());
            moves.extend((moves.is_empty() || self.random.bool()).then_some(GroupMove::Here));
            self.books.borrow_mut().groups.groups.push(Group {
                name: format!("group-{index}"),
                topics: if self.random.bool() { vec![kept] } else { TOPICS.into() },
                order: self.random.pick(&[GroupOrder::Causal, GroupOrder::PerKey]),
                moves,
                may_be_reset: self.random.one_in(3),
                ..Group::default()
            });
        }
    }

    /// Groups come into use one after another, so that some are created in a split.
    pub(super) fn act_on_group(&mut self, region: Origin, round: u32) {
        let newest = round as usize * GROUPS / ROUNDS as usize;
        let index = if self.random.bool() { newest } else { self.random.usize(..=newest) };
        let group = self.books.borrow().groups.groups[index].clone();
        if self.random.u32(..5) < 2 {
            self.send_clerk(region, async move |program| program.steer(index, group).await);
        } else {
            self.start_mortal(region, async move |program| program.work(index, group).await);
        }
    }

    pub(super) fn judge_groups(&mut self, tally: &mut Tally) {
        let Notes { orders, groups, .. } = std::mem::take(&mut self.books.borrow_mut().groups);
        let mut regions = self.world.regions();
        regions.retain(|region| Some(*region) != self.forgetful);
        for group in groups {
            self.random.shuffle(&mut regions);
            let Some(status) = self.finish_group(&group, &regions) else { continue };
            let (name, results) = (&group.name, self.results_of(&group, regions[0]));
            let may_repeat =
                !group.resets.is_empty() || group.everywhere_since.is_some() || self.forgetful.is_some();
            for (number, order) in orders.iter().enumerate().filter_map(|(number, it)| Some((number, (*it)?)))
            {
                let workers = results.get(&order).map_or(&[][..], |it| it);
                let is_excused = may_repeat || is_reported(&status, order);
                assert!(
                    workers.len() < 2 || is_excused,
                    "{name} did {order} in {workers:?}, and does not say so"
                );
                if !group.owes(number, order) {
                    continue;
                }
                assert!(!workers.is_empty(), "{name} skipped {order}, which is order {number}");
                tally.add_evidence("entries that a group owed", 1);
                if status.home.is_none() && group.everywhere_since.is_some_and(|since| number >= since) {
                    let skipper = regions.iter().find(|it| !workers.contains(it));
                    assert_eq!(skipper, None, "{name} runs in every region, and one skipped {order}");
                    tally.add_evidence("entries that every region owed", 1);
                }
            }
            tally.add_evidence("groups with rival starts", usize::from(group.creations.len() > 1));
        }
    }

    /// Has it do all that is left, in the first region or in all. None if it was never created.
    fn finish_group(&mut self, group: &Group, regions: &[Origin]) -> Option<GroupStatus> {
        let status = self.describe(group, regions[0])?;
        trace!("readers: {status}");
        let is_everywhere = status.home.is_none();
        for region in if is_everywhere { regions } else { &regions[..1] } {
            let own = group.clone();
            let outcome = self.call(*region, async move |client| {
                if !is_everywhere {
                    client.move_group(&own.name, GroupMove::Here).await?;
                }
                finish_work(&client, &own).await
            });
            outcome.unwrap_or_else(|error| panic!("{} cannot finish in {region}: {error}", group.name));
        }
        self.wait(ms(500));
        self.describe(group, regions[0])
    }

    fn describe(&mut self, group: &Group, region: Origin) -> Option<GroupStatus> {
        let name = group.name.clone();
        match self.call(region, async move |client| client.describe_group(&name).await) {
            Err(GroupError::Unknown(_)) if group.creations.is_empty() => None,
            status => Some(status.unwrap_or_else(|error| panic!("{} is unreadable: {error}", group.name))),
        }
    }

    /// For each order, the regions that made a result of it.
    fn results_of(&mut self, group: &Group, region: Origin) -> BTreeMap<Stamp, Vec<Origin>> {
        let results = self.call(region, async |client| {
            let topic = client.topic(RESULTS).await.expect("nothing fails now");
            read_rest(client.session().read([&topic], Start::Beginning, Until::End).await?).await
        });
        let mut workers = BTreeMap::<_, Vec<_>>::new();
        for result in results.expect("nothing fails now") {
            let text = String::from_utf8_lossy(&result.data);
            for order in text.strip_prefix(&group.name).unwrap_or_default().split_whitespace() {
                workers.entry(order.parse().expect("it is a stamp")).or_default().push(result.origin());
            }
        }
        workers
    }
}

/// Trims the topic, unless it `expires`. Returns whether it is empty.
async fn drop_copies(client: &Client, name: &str, expires: bool) -> Result<bool, Box<dyn std::error::Error>> {
    let (session, topic) = (client.session(), client.topic(name).await?);
    if !expires {
        let end = session.read([&topic], Start::End, Until::End).await?.bookmark();
        session.trim([&topic], &end).await?;
    }
    Ok(read_rest(session.read([&topic], Start::Oldest, Until::End).await?)
        .await
        .is_ok_and(|it| it.is_empty()))
}
