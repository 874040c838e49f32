//! A batch under an idempotency key is appended once, however often and through whichever client it is sent.

use std::time::Duration;

use sennit::{AppendError, AppendKey, BatchError, Client, NewEntry, Refusal, Stamp, Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::{Lane, Origin};

const EAST: Origin = Origin(0);
const ENTRIES: usize = 40;

async fn send(client: Client, key: AppendKey, batch: usize, bytes: usize) -> Result<Vec<Stamp>, BatchError> {
    let entry =
        |number| NewEntry::new(format!("{batch} {number:2}{}", " ".repeat(bytes))).key([number as u8 % 7]);
    let (topic, entries) =
        (client.create_topic("orders", 6).await.unwrap(), Vec::from_iter((0..ENTRIES).map(entry)));
    client.session().append_batch(Some(&key), [&topic], &entries).await
}

async fn read_all(client: Client) -> Vec<(String, Stamp)> {
    let (topic, mut entries) = (client.topic("orders").await.unwrap(), Vec::new());
    let mut reader = client.session().read([&topic], Start::Beginning, Until::End).await.unwrap();
    while let Some(entry) = reader.next().await.transpose().unwrap() {
        entries.push((str::from_utf8(&entry.data).unwrap().trim_end().into(), entry.stamp));
    }
    entries.sort();
    entries
}

#[test]
fn racing_repeats_of_a_batch_append_each_entry_once_while_heads_and_clients_die() {
    let mut world = World::healthy(Shape::plain(1));
    let (clerk, mut expected) = (world.new_process(EAST), Vec::new());
    for batch in 0..6 {
        // The last takes several parts on a lane.
        let (client, bytes) = (clerk.client(), if batch == 5 { 90_000 } else { 0 });
        let key = world.block_on(&clerk, async move { client.new_key() });
        let senders = [(); 3].map(|()| world.new_process(EAST));
        let sent =
            senders.each_ref().map(|sender| world.spawn(sender, send(sender.client(), key, batch, bytes)));
        let appends = world.count_messages(|message| format!("{:?}", message.request()).contains("Keyed"));
        world.run_until("a part to be sent", |_| appends.count() > batch);
        let head = world.replicas(EAST, Lane(batch as u16 % 2))[0];
        world.kill_client(senders[0].id);
        world.crash(head);
        world.run_until("both repeats to end", |_| sent[1].is_ready() && sent[2].is_ready());
        let stamps = sent[1].take().unwrap().unwrap();
        assert_eq!(sent[2].take(), Some(Ok(stamps.clone())));
        assert_eq!(world.block_on(&clerk, send(clerk.client(), key, batch, bytes)), Ok(stamps.clone()));
        assert!(
            (7..ENTRIES).all(|number| stamps[number - 7] < stamps[number]),
            "a key's entries changed order"
        );
        expected.extend((0..ENTRIES).map(|number| format!("{batch} {number:2}")).zip(stamps));
        world.start(head);
        world.run_for(Duration::from_secs(1));
        world.outwait(|world| (!world.status().healthy).then(|| world.status().to_string()));
    }
    assert_eq!(world.block_on(&clerk, read_all(clerk.client())), expected);
    world.finish();
}

#[test]
fn a_mistaken_entry_or_a_reused_key_appends_nothing() {
    let mut world = World::healthy(Shape::plain(1));
    let clerk = world.new_process(EAST);
    let client = clerk.client();
    world.block_on(&clerk, async move {
        let key = client.new_key();
        send(client.clone(), key, 0, 0).await.unwrap();
        let reused = send(client.clone(), key, 1, 0).await.unwrap_err();
        assert!(matches!(reused.cause.refusal(), Some(Refusal::KeyReused(_))), "{reused}");
        let entries = [vec![1], vec![2; client.max_entry_bytes() as usize + 1]];
        let topic = client.topic("orders").await.unwrap();
        let refused = client.session().append_batch(None, [&topic], &entries).await.unwrap_err();
        assert!(matches!(refused, BatchError { index: 1, cause: AppendError::Refused(_), .. }), "{refused}");
        assert_eq!(read_all(client).await.len(), ENTRIES);
    });
}

#[test]
fn a_key_that_is_reused_for_a_batch_on_other_lanes_appends_nothing() {
    let mut world = World::healthy(Shape::plain(1));
    let clerk = world.new_process(EAST);
    let client = clerk.client();
    world.block_on(&clerk, async move {
        let topic = client.create_topic("orders", 6).await.unwrap();
        let (key, session, shards) = (client.new_key(), client.session(), Vec::from_iter(topic.shards()));
        let stamps = session.append_batch(Some(&key), &shards[..1], &["pay"]).await.unwrap();
        for others in shards[1..].chunks(1).chain([&shards[..2]]) {
            let reused = session.append_batch(Some(&key), others, &["pay"]).await.unwrap_err();
            assert!(matches!(reused.cause.refusal(), Some(Refusal::KeyReused(_))), "{reused}");
            assert_eq!(reused.stamps, [None]);
        }
        assert_eq!(session.append_batch(Some(&key), &shards[..1], &["pay"]).await.unwrap(), stamps);
        assert_eq!(read_all(client).await, [("pay".into(), stamps[0])]);
    });
}

/// BUG-3152.
#[test]
fn a_batch_and_a_single_append_cannot_share_a_key() {
    let mut world = World::healthy(Shape::plain(1));
    let process = world.new_process(Origin(0));
    let client = process.client();
    world.block_on(&process, async move {
        let (session, keys) = (client.session(), [(); 3].map(|()| client.new_key()));
        let single = async |key| session.append_keyed(key, [0, 1], "pay").await;
        let batch = async |key| session.append_batch(Some(key), [0], &["pay"]).await;
        let stamp = single(&keys[0]).await.unwrap();
        assert_eq!(batch(&keys[0]).await.unwrap_err().cause, sennit::Refusal::KeyReused(stamp).into());
        batch(&keys[1]).await.unwrap();
        assert!(matches!(single(&keys[1]).await, Err(sennit::KeyedError::Reused(_))));
        let (one, other) = futures::future::join(single(&keys[2]), batch(&keys[2])).await;
        assert_ne!(one.is_ok(), other.is_ok());
        assert_eq!(session.end_offset([0]).await, Ok(3));
    });
}
