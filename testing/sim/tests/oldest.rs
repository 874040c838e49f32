//! BUG-345: every bookmark of a reader from the oldest entries can be resumed.

use std::time::Duration;

use sennit::{Bookmark, ReadError, Session, Start, Until};
use sennit_sim::{Shape, World};
use sennit_wire::Origin;

async fn first_entry(session: &Session, shard: u32, bookmark: &Bookmark) -> Result<Vec<u8>, ReadError> {
    let start = bookmark.to_string().parse().unwrap();
    let mut reader = session.read([shard], start, Until::End).await?;
    Ok(reader.next().await.unwrap()?.data.to_vec())
}

async fn trim_all(session: &Session) {
    let end = session.read([0, 1], Start::End, Until::End).await.unwrap().bookmark();
    session.trim([0, 1], &end).await.unwrap();
}

#[test]
fn a_bookmark_says_oldest_until_its_reader_has_found_its_place() {
    let mut world = World::healthy(Shape::plain(2));
    let process = world.new_process(Origin(0));
    let session = process.client().session();
    let (before, after) = (session.clone(), session.clone());
    world.block_on(&process, async move {
        before.append_atomic([0, 1], "old").await.unwrap();
        trim_all(&before).await;
    });
    world.run_for(Duration::from_secs(3));
    let found = world.block_on(&process, async move {
        let mut reader = session.read([0, 1], Start::Oldest, Until::End).await.unwrap();
        let first = reader.bookmark();
        assert!(reader.next().await.is_none());
        session.append(0, "new").await.unwrap();
        let pieces = [0, 1].map(|shard| first.split([shard]).unwrap());
        assert_eq!(first_entry(&session, 0, &pieces[0]).await.unwrap(), b"new");
        assert_eq!(first_entry(&session, 0, &pieces[1]).await, Err(ReadError::OtherShards));
        assert!(Bookmark::join(&pieces).unwrap().is_from_oldest);
        trim_all(&session).await;
        reader.bookmark().split([0]).unwrap()
    });
    world.run_for(Duration::from_secs(3));
    let missed = world.block_on(&process, async move { first_entry(&after, 0, &found).await });
    assert!(matches!(missed, Err(ReadError::Trimmed { .. })), "a place that was found is exact: {missed:?}");
}
