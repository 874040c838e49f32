//! A consumer group keeps its order across several topics (promise 14).

use std::time::Duration;

use sennit::{
    Addressed, COMMIT_HEADER, Client, Context, GroupError, GroupMove, GroupOptions, GroupOrder, Member,
    NewEntry, Start, Topic, Until,
};
use sennit_sim::{Process, Shape, World};
use sennit_wire::Origin;

const EAST: Origin = Origin(0);
const WEST: Origin = Origin(1);
const RESULTS: u32 = 1;
const KEYS: usize = 11;
const NAMES: [&str; 3] = ["orders", "payments", "parcels"];

async fn topics(client: &Client) -> Vec<Topic> {
    let mut topics = Vec::new();
    for name in NAMES {
        topics.push(client.topic(name).await.unwrap());
    }
    topics
}

/// Appends numbered steps, each of which is the cause of the next. They take turns at keys and topics.
struct Market {
    world: World,
    clerks: [Process; 2],
    order: GroupOrder,
    seen: Option<Context>,
    steps: usize,
}

impl Market {
    /// The regions create the topics in a split, with these counts.
    fn open(order: GroupOrder, counts: [[u32; 3]; 2]) -> Self {
        let mut world = World::healthy(Shape::plain(2));
        let clerks = [EAST, WEST].map(|region| world.new_process(region));
        let mut market = Self { world, clerks, order, seen: None, steps: 0 };
        market.world.isolate(WEST);
        for (region, counts) in [EAST, WEST].into_iter().zip(counts) {
            for (name, count) in NAMES.into_iter().zip(counts) {
                market.run(region, async move |client| client.create_topic(name, count).await.unwrap());
            }
        }
        market.world.run_for(Duration::from_secs(1));
        market
    }

    fn run<T: 'static>(&mut self, region: Origin, task: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        let clerk = &self.clerks[usize::from(region.0)];
        let client = clerk.client();
        self.world.block_on(clerk, async move { task(client).await })
    }

    fn trade(&mut self, rounds: usize) {
        for region in [EAST, WEST].repeat(rounds) {
            let (steps, seen) = (self.steps..self.steps + 8, self.seen.take());
            self.steps = steps.end;
            self.seen = Some(self.run(region, async move |client| {
                let (session, topics) = (client.session(), topics(&client).await);
                session.follow(&seen.unwrap_or(session.context())).await.unwrap();
                for step in steps {
                    let entry = NewEntry::new(step.to_string()).key((step % KEYS).to_string());
                    session.append(&topics[step % topics.len()], entry).await.unwrap();
                }
                session.context()
            }));
            self.world.run_for(Duration::from_millis(100));
        }
    }

    fn hire(&mut self, region: Origin) -> Process {
        let process = self.world.new_process(region);
        let (client, options) =
            (process.client(), GroupOptions { order: Some(self.order), ..Default::default() });
        self.world.spawn(&process, async move {
            let mut member =
                client.session().join_group("all", topics(&client).await, options).await.unwrap();
            while let Some(step) = member.next().await {
                let outcome = match step {
                    Ok(step) => member.commit_with([RESULTS], step.data).await,
                    Err(error) => Err(error),
                };
                assert!(outcome.as_ref().err().is_none_or(GroupError::is_retryable), "{outcome:?}");
            }
        });
        process
    }

    /// Members join, die and pause, and the group moves. Returns the steps as they were done, and the most that worked at once.
    fn churn(mut self) -> (Vec<usize>, usize) {
        let mut workers = Vec::from([EAST; 2].map(|region| self.hire(region)));
        self.world.run_for(Duration::from_secs(1));
        self.run(EAST, async |client| client.move_group("all", GroupMove::HereByForce).await.unwrap());
        self.world.run_for(Duration::from_secs(2));
        self.world.mend_all();
        self.trade(3);
        workers.extend([EAST, EAST, EAST, WEST, WEST].map(|region| self.hire(region)));
        self.trade(8);
        let group = self.run(EAST, async |client| client.describe_group("all").await.unwrap());
        self.world.kill_client(workers[0].id);
        self.world.pause_client(workers[1].id);
        self.trade(12);
        self.world.resume_client(workers[1].id);
        self.trade(3);
        let client = self.clerks[1].client();
        let moved =
            self.world.spawn(&self.clerks[1], async move { client.move_group("all", GroupMove::Here).await });
        self.trade(12);
        self.world.run_for(Duration::from_secs(8));
        assert_eq!(moved.take(), Some(Ok(())));
        let results = self.run(WEST, async |client| {
            let mut reader = client.session().read([RESULTS], Start::Beginning, Until::End).await.unwrap();
            let mut results = Vec::new();
            while let Some(result) = reader.next().await {
                results.push(result.unwrap());
            }
            results
        });
        assert_eq!([&results[0], &results[results.len() - 1]].map(|it| it.origin()), [EAST, WEST]);
        assert_eq!(results.len(), self.steps);
        self.world.finish();
        let steps = results.iter().map(|it| str::from_utf8(&it.data).unwrap().parse().unwrap());
        (steps.collect(), group.members.iter().filter(|it| !it.shards.is_empty()).count())
    }
}

#[test]
fn a_causal_group_gets_every_cause_first_across_its_topics() {
    let (steps, workers) = Market::open(GroupOrder::Causal, [[8, 12, 5]; 2]).churn();
    assert!(steps.iter().copied().eq(0..steps.len()), "{steps:?}");
    assert_eq!(workers, 1);
}

#[test]
fn members_share_several_topics_and_keep_each_keys_order_across_them() {
    // In the second case the west gives a topic another count, which halves the classes.
    for (counts, classes) in [([[8, 12, 4]; 2], 4), ([[8, 12, 4], [8, 18, 4]], 2)] {
        let (steps, workers) = Market::open(GroupOrder::PerKey, counts).churn();
        for key in 0..KEYS {
            let own = Vec::from_iter(steps.iter().copied().filter(|step| step % KEYS == key));
            assert!(own.iter().copied().eq((key..steps.len()).step_by(KEYS)), "{own:?}");
        }
        assert_eq!(workers, classes);
    }
}

#[test]
fn an_entry_on_several_topics_comes_once_and_every_member_names_the_same_topics() {
    let mut market = Market::open(GroupOrder::Causal, [[2, 3, 1]; 2]);
    market.world.mend_all();
    market.run(EAST, async |client| {
        let (session, all) = (client.session(), topics(&client).await);
        let options = || GroupOptions { until: Until::End, ..Default::default() };
        let stamp = session.append_atomic(&all, "paid order").await.unwrap();
        let mut member = session.join_group("two", [&all[1], &all[0], &all[1]], options()).await.unwrap();
        assert_eq!(client.describe_group("two").await.unwrap().lag_entries, 2);
        assert_eq!(member.next().await.unwrap().unwrap().stamp, stamp);
        assert!(member.next().await.is_none());
        for others in [&all[..1], &all[..]] {
            let refusal = session.join_group("two", others, options()).await.unwrap_err();
            assert_eq!(refusal, GroupError::OtherTopic("orders,payments".into()));
        }
        assert_eq!(
            session.join_group("none", &all[..0], options()).await.unwrap_err(),
            GroupError::BadTopics
        );
    });
}

/// BUG-3027. Each topic takes its turn to be the one that is trimmed, since either may have the lower shards.
#[test]
fn a_group_from_the_oldest_gets_each_atomic_entry_that_any_of_its_topics_has_kept() {
    for trimmed in 0..2 {
        let mut world = World::healthy(Shape::plain(1));
        let process = world.new_process(EAST);
        let client = process.client();
        world.block_on(&process, async move {
            let create = async |name| client.create_topic(name, 1).await.unwrap();
            let (session, topics) = (client.session(), [create("ledger").await, create("notices").await]);
            let mut sales = vec![session.append_atomic(&topics, "early").await.unwrap()];
            let end = session.read([&topics[trimmed]], Start::End, Until::End).await.unwrap().bookmark();
            session.trim([&topics[trimmed]], &end).await.unwrap();
            sales.push(session.append_atomic(&topics, "late").await.unwrap());
            // Each sale has a member of its own, which must go by the stored start.
            for sale in sales.into_iter().map(Some).chain([None]) {
                let options = GroupOptions { start: Start::Oldest, until: Until::End, ..Default::default() };
                let mut member = session.join_group("audit", &topics, options).await.unwrap();
                assert_eq!(member.next().await.map(|entry| entry.unwrap().stamp), sale);
                member.commit().await.unwrap();
                member.leave().await;
            }
        });
    }
}

/// Appends a transfer from an account on the second of two shards to one on the first. Returns the payer.
async fn transfer_to_a_lower_shard(client: &Client, ledger: &Topic) -> String {
    let account_on = |number| {
        (0..).map(|it| format!("account {it}")).find(|it| ledger.locate(it).here.number() == number).unwrap()
    };
    let (payer, payee) = (account_on(1), account_on(0));
    let keys = [ledger.key(&payer), ledger.key(payee)];
    client.session().append_atomic(keys, NewEntry::new("pay").key(&payer)).await.unwrap();
    payer
}

async fn join_per_key(client: &Client, ledger: &Topic) -> Member {
    let options = GroupOptions { order: Some(GroupOrder::PerKey), until: Until::End, ..Default::default() };
    client.session().join_group("books", ledger, options).await.unwrap()
}

async fn take_all(member: &mut Member) -> Vec<String> {
    let mut taken = Vec::new();
    while let Some(entry) = member.next().await {
        taken.push(String::from_utf8(entry.unwrap().data.into()).unwrap());
    }
    taken
}

/// BUG-5208.
#[test]
fn an_atomic_entry_goes_to_the_member_that_has_its_own_key() {
    let mut market = Market::open(GroupOrder::PerKey, [[2, 1, 1]; 2]);
    market.world.mend_all();
    let mut members = market.run(EAST, async |client| {
        let ledger = client.topic(NAMES[0]).await.unwrap();
        let payer = transfer_to_a_lower_shard(&client, &ledger).await;
        client.session().append(&ledger, NewEntry::new("close").key(payer)).await.unwrap();
        [join_per_key(&client, &ledger).await, join_per_key(&client, &ledger).await]
    });
    market.world.run_for(Duration::from_secs(2));
    members.sort_by_key(Member::shards);
    let taken = market.run(EAST, async move |_| {
        let [payees, payers] = &mut members;
        [take_all(payees).await, take_all(payers).await]
    });
    assert_eq!(taken, [vec![], vec!["pay", "close"]]);
}

impl Market {
    /// Commits all of one shard.
    fn commit_as_an_earlier_release(&mut self, region: Origin, shard: u32) {
        let (log, place) = self.run(region, async move |client| {
            let (session, ledger) = (client.session(), client.topic(NAMES[0]).await.unwrap());
            let mut reader = session.read(ledger.shard(shard), Start::Beginning, Until::End).await.unwrap();
            while reader.next().await.transpose().unwrap().is_some() {}
            (client.topic("_group.books").await.unwrap().id().shard(0), reader.bookmark())
        });
        // No application may set that header, so it is given its name once it is encoded.
        let commit = NewEntry::new("").header(COMMIT_HEADER.replace('.', "!"), format!("7 0 {place}"));
        let mut payload = Addressed::new([log], &commit).unwrap().payload.to_vec();
        *payload.iter_mut().find(|byte| **byte == b'!').unwrap() = b'.';
        let (old_member, mut unsent) = (self.world.new_client(region), Some(payload));
        self.world.run_program(old_member, move |client, now, _| {
            unsent.take().inspect(|it| drop(client.submit(now, &client.session(), log, it).unwrap()));
        });
        self.world.run_for(Duration::from_secs(1));
    }
}

/// BUG-5208. A member of an earlier release has passed the entry on one shard. It delivered it only if that was the lowest.
#[test]
fn an_atomic_entry_that_an_earlier_release_has_begun_to_pass_comes_once() {
    for (passed, due) in [(0, vec![]), (1, vec!["pay"])] {
        let mut market = Market::open(GroupOrder::PerKey, [[2, 1, 1]; 2]);
        market.world.mend_all();
        market.run(EAST, async |client| {
            let ledger = client.topic(NAMES[0]).await.unwrap();
            join_per_key(&client, &ledger).await.leave().await;
            transfer_to_a_lower_shard(&client, &ledger).await;
        });
        market.commit_as_an_earlier_release(EAST, passed);
        let taken = market.run(EAST, async |client| {
            let ledger = client.topic(NAMES[0]).await.unwrap();
            // Its plans stand for that commit, and are all that the next member reads.
            join_per_key(&client, &ledger).await.leave().await;
            take_all(&mut join_per_key(&client, &ledger).await).await
        });
        assert_eq!(taken, due);
    }
}

/// BUG-5840. The west has passed the entry on its key's shard by the old rule, and the east on the lowest by the new.
#[test]
fn regions_that_gave_an_atomic_entry_different_homes_are_not_joined_until_one_has_passed_it() {
    let mut market = Market::open(GroupOrder::PerKey, [[2, 1, 1]; 2]);
    market.world.mend_all();
    let mut members = market.run(EAST, async |client| {
        let ledger = client.topic(NAMES[0]).await.unwrap();
        let members = [join_per_key(&client, &ledger).await, join_per_key(&client, &ledger).await];
        client.move_group("books", GroupMove::EveryRegion).await.unwrap();
        transfer_to_a_lower_shard(&client, &ledger).await;
        client.session().append(ledger.id().shard(0), "later").await.unwrap();
        members
    });
    market.world.run_for(Duration::from_secs(2));
    market.commit_as_an_earlier_release(WEST, 1);
    members.sort_by_key(Member::shards);
    market.run(EAST, async move |client| {
        let [payees, payers] = &mut members;
        assert_eq!(take_all(payees).await, ["later"]);
        payees.commit().await.unwrap();
        let moved = client.move_group("books", GroupMove::Here).await;
        assert!(matches!(moved, Err(GroupError::Unaligned { .. })), "{moved:?}");
        assert_eq!(take_all(payers).await, ["pay"]);
        payers.commit().await.unwrap();
        client.move_group("books", GroupMove::Here).await.unwrap();
    });
}
