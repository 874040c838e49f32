//! Bytes that release 0.3.0 wrote: a handshake, a record, and the strings that applications keep.
//! Within a sample the numbers differ, so that swapping two fields shows.

use std::fmt::Debug;
use std::str::FromStr;

use bytes::BytesMut;
use sennit_wire::frame::{self, Framer, Front};
use sennit_wire::*;

use crate::ADVICE;

const CLUSTER: ClusterId = ClusterId(0x0123_4567_89ab_cdef);
const LANE: Lane = Lane(3);
const ORIGIN: Origin = Origin(1);

/// Programs of any two releases must at least be able to refuse each other.
#[test]
fn the_handshake_has_the_bytes_that_were_recorded() {
    let layout = Layout::new(400, 16, 1 << 20);
    let versions = VersionRange { max: 5, min: 4 };
    let hello = |caller| Hello { versions, cluster: CLUSTER, layout, callee: NodeId(2), caller };
    check_frames(
        "hello",
        [Caller::Client { token: Some("token".into()) }, Caller::Inquiry(NodeId(9))].map(hello),
    );
    let ticket = JoinTicket(7, u64::MAX);
    let client = Caller::JoiningClient { token: Some("token".into()), ticket };
    check_frames("joining", [client, Caller::JoiningNode { node: NodeId(9), ticket }].map(hello));
    check_frames("unknown-ticket", [Greeting::Rejected(Rejection::UnknownTicket)]);
    check_frames("discovery", [Hello { versions, ..Hello::discovery(Some("token".into())) }]);
    let description = Description { origin: Origin(1), cluster_toml: "shards = 400".into() };
    check_frames("description", [Greeting::Described(description)]);
    use Rejection::*;
    let rejections =
        [Version(2), OtherCluster, OtherLayout, OtherNode(NodeId(9)), Unauthenticated, Crowded, Malformed];
    check_frames("greeting", [Greeting::Welcome(4)].into_iter().chain(rejections.map(Greeting::Rejected)));
}

#[test]
fn what_applications_keep_means_the_same() {
    let anchor = Anchor { lane: LANE, position: Position { generation: Generation(3), index: 4 } };
    assert_eq!(parse::<Stamp>("stamp"), stamp(1));
    for (prefix, anchor) in [("", Anchor::default()), ("anchored-", anchor)] {
        let context: Context = parse(&format!("{prefix}context"));
        assert_eq!(
            (context.cluster, context.seen[ORIGIN], context.anchors.0[ORIGIN]),
            (CLUSTER, stamp(1), anchor)
        );
        let bookmark: Bookmark = parse(&format!("{prefix}bookmark"));
        let [part] = &bookmark.parts()[..] else { panic!("{ADVICE}") };
        assert_eq!((bookmark.cluster, &part.shards[..]), (CLUSTER, &[(Shard(3), Shard(7))][..]));
        assert_eq!(
            (part.delivered[ORIGIN], part.began[ORIGIN], part.anchors[ORIGIN]),
            (stamp(1), stamp(2), anchor)
        );
    }
    let joined: Bookmark = parse("joined-bookmark");
    for number in [0, 1] {
        assert_eq!(joined.place_on(TopicId(5).shard(number), ORIGIN), Some(stamp(number.into())));
    }
    let token: Token = parse("token");
    let append = ShardRanges(vec![(Shard(3), Shard(7))]);
    assert_eq!(token.grants, Grants { append, ..Grants::everything() });
    assert_eq!(token.secret, "not a secret");
}

#[test]
fn a_record_has_the_same_entries() {
    let record: Record = decode(recorded_frame("record-0"));
    assert_eq!(record.position(), Position { generation: Generation(20), index: 21 });
    assert_eq!((record.stream_state().clock, record.stream_state().wall_ms), (stamp(32), 1_800_000_000_000));
    assert_eq!(record.header().open_reservations, [OpenReservation { stamp: stamp(26), shard: Shard(19) }]);
    assert_eq!(record.changes(), "changes");
    let mut entries = Vec::new();
    for chunk in record.chunks() {
        for entry in chunk.entries().map(Result::unwrap) {
            let reservation = entry.atomic.map(|atomic| atomic.reservation);
            entries.push((chunk.shard.0, entry.stamp, reservation, entry.data.into_bytes(record.bytes())));
        }
    }
    let expected = [
        (3, stamp(30), None, "one"),
        (3, stamp(32), None, "three"),
        (3, stamp(29), Some(stamp(28)), "atomic"),
        (259, stamp(31), None, ""),
    ];
    assert_eq!(
        entries,
        expected.map(|(shard, stamp, reservation, data)| (shard, stamp, reservation, data.into())),
        "{ADVICE}"
    );
}

fn check_frames<T: Wire + PartialEq + Debug>(name: &str, messages: impl IntoIterator<Item = T>) {
    for (number, message) in messages.into_iter().enumerate() {
        let recorded = recorded_frame(&format!("{name}-{number}"));
        let mut framer = Framer::default();
        framer.push(&message);
        assert_eq!(framer.drain().flatten().collect::<BytesMut>(), recorded, "{name}-{number}: {ADVICE}");
        assert_eq!(decode::<T>(recorded), message);
    }
}

fn decode<T: Wire>(mut frame: BytesMut) -> T {
    let Ok(Front::Message(body)) = frame::take(&mut frame, usize::MAX) else { panic!("{ADVICE}") };
    T::from_bytes(body).expect(ADVICE)
}

fn recorded_frame(name: &str) -> BytesMut {
    let hex = sample(name);
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}

fn parse<T: FromStr<Err: Debug>>(name: &str) -> T {
    sample(name).parse().expect(ADVICE)
}

fn sample(name: &str) -> &'static str {
    include_str!("wire-v4.txt").lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).unwrap()
}

fn stamp(tick: u64) -> Stamp {
    Stamp::new(Epoch(1000), tick, LANE, ORIGIN)
}
