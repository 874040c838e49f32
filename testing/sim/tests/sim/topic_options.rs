//! Lax topics, and topics' configs.

use std::time::Duration;

use sennit::{
    AppendError, BadConditions, BadTopic, Conditions, NewEntry, NewTopic, ReadError, Refused, Retain, Start,
    Until,
};
use sennit_sim::{Shape, World};
use sennit_wire::Origin;

#[test]
fn lax_wins_between_rival_definitions_and_regions_agree_on_configs() {
    let mut world = World::healthy(Shape::plain(2));
    let processes = [0, 1].map(|region| world.new_process(Origin(region)));
    world.isolate(Origin(1));
    for (process, strict_keys) in processes.iter().zip([true, false]) {
        let client = process.client();
        world.block_on(process, async move {
            let configs = [("strict".into(), strict_keys.to_string()), ("old".into(), String::new())].into();
            let topic = client
                .create_topic_from(NewTopic { strict_keys, configs, ..NewTopic::new("orders", 12) })
                .await
                .unwrap();
            assert_eq!([9, 10].map(|number| topic.accepts_key("alice", number)), [true, !strict_keys]);
        });
    }
    world.run_for(Duration::from_secs(1));
    world.mend_all();
    world.run_for(Duration::from_secs(10));
    let client = processes[1].client();
    let altered = world.block_on(&processes[1], async move {
        let refused = client.alter_configs("orders", [("large".into(), Some("x".repeat(2048)))].into()).await;
        assert_eq!(refused, Err(BadTopic::ConfigsTooLarge.into()));
        client
            .alter_configs("orders", [("old".into(), None), ("new".into(), Some("1".into()))].into())
            .await
            .unwrap()
    });
    assert!(altered.configs().keys().eq(["new", "strict"]));
    world.run_for(Duration::from_secs(3));

    for process in &processes {
        let session = process.client().session();
        let topic = world.block_on(process, async move {
            let topic = session.client().describe_topic("orders").await.unwrap();
            assert_eq!(
                session.read([topic.key("alice")], Start::End, Until::End).await.err(),
                Some(ReadError::LaxKeys)
            );
            let bookmark = session.read([&topic], Start::End, Until::End).await.unwrap().bookmark();
            let (entry, guard) =
                (NewEntry::new("").key("alice"), Conditions::new().tag("alice").unless_changed(&bookmark));
            let refusal = AppendError::Refused(Refused::BadConditions(BadConditions::LaxKeys));
            assert_eq!(session.append_if([&topic], entry.clone(), &guard).await, Err(refusal));
            session.append_if(topic.shard(0), "by number", &guard).await.unwrap();
            session.append(&topic, entry).await.unwrap();
            topic
        });
        assert_eq!(topic.configs(), altered.configs());
    }
}

/// Has each of two regions change a topic that is kept for ever, in a split. Returns what each ends up with.
fn after_a_split(change: impl AsyncFn(usize, sennit::Client) + Copy + 'static) -> [sennit::Topic; 2] {
    let mut world = World::healthy(Shape::plain(2));
    let processes = [0, 1].map(|region| world.new_process(Origin(region)));
    let (client, configs) = (processes[0].client(), [("old".into(), "1".into())].into());
    let ledger = NewTopic { retain: Retain::Forever, configs, ..NewTopic::new("ledger", 1) };
    world.block_on(&processes[0], async move { client.create_topic_from(ledger).await.unwrap() });
    world.run_for(Duration::from_secs(2));
    world.isolate(Origin(1));
    for (region, process) in processes.iter().enumerate() {
        let client = process.client();
        world.block_on(process, async move { change(region, client).await });
    }
    world.run_for(Duration::from_secs(1));
    world.mend_all();
    world.run_for(Duration::from_secs(10));
    processes.map(|process| {
        let client = process.client();
        world.block_on(&process, async move { client.describe_topic("ledger").await.unwrap() })
    })
}

/// BUG-3099.
#[test]
fn a_retention_that_is_chosen_again_wins_over_a_concurrent_shorter_one() {
    let topics = after_a_split(async |region, client| {
        let retain = [Retain::Forever, Retain::For(Duration::from_secs(20))][region];
        let failure = client.set_retention("ledger", retain).await.err();
        assert_eq!(failure, (region == 0).then(|| sennit::TopicError::RetentionUnheard("central".into())));
    });
    assert_eq!(topics.map(|it| it.retain()), [Retain::Forever; 2]);
}

/// BUG-3054.
#[test]
fn concurrent_changes_of_different_configs_all_survive() {
    let topics = after_a_split(async |region, client| {
        let changes = match region {
            0 => [("east".into(), Some("1".into())), ("old".into(), None)].into(),
            _ => [("west".into(), Some("1".into()))].into(),
        };
        client.alter_configs("ledger", changes).await.unwrap();
    });
    for topic in topics {
        assert_eq!(Vec::from_iter(topic.configs().keys()), ["east", "west"]);
    }
}
