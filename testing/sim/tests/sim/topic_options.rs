//! Lax topics, and topics' configs.

use std::time::Duration;

use sennit::{
    AppendError, BadConditions, BadTopic, Conditions, NewEntry, NewTopic, ReadError, Refused, Start, Until,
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
