use sennit_wire::{
    Append, AppendId, Body, Epoch, Key, Lane, Origin, Principal, Sequence, Shard, Stamp, Wire, WriterId,
};

use super::{Aging, KeyClaim, KeyStatus, KeyTable};

const ME: Principal = Principal(1);

fn stamp(tick: u64) -> Stamp {
    Stamp::new(Epoch(1), tick, Lane(0), Origin(0))
}

fn claim_for(principal: Principal, key: u64, shards: &[u32], data: &'static [u8]) -> KeyClaim {
    let id = AppendId { writer: WriterId { key: 0, incarnation: 0 }, sequence: Sequence::Atomics, serial: 0 };
    let key = Some(Key { hash: (key, 0), since: Stamp::ZERO, is_undated: false });
    let body = Body::Atomic {
        shards: shards.iter().map(Shard::from).collect(),
        key,
        tagging: None,
        data: data.into(),
    };
    let append = Append {
        lane: Lane(0),
        id,
        confirmed: 0,
        after: Stamp::ZERO,
        number: 0,
        numbering: None,
        controller_epoch: 0,
        placing: Default::default(),
        is_synchronous: false,
        seen: Vec::new(),
        body,
    };
    KeyClaim::of(principal, &append).unwrap()
}

fn claim(key: u64) -> KeyClaim {
    claim_for(ME, key, &[3], b"pay")
}

/// Keys 1 to 3,500, each stamped with its number. Each thousand is a run, dated by its last key.
fn table() -> KeyTable {
    let mut table = KeyTable::default();
    for key in 1..=3500 {
        table.insert(&claim(key), stamp(key));
        table.age(Aging { clock_ms: key, freeze: key % 1000 == 0, expire_before_ms: 0 });
    }
    table
}

#[test]
fn a_key_stands_for_one_entry_of_one_principal_whether_or_not_it_is_frozen() {
    let table = table();
    let lookup = |claim| table.lookup(&claim, Stamp::ZERO);
    for key in 1..=3500 {
        assert_eq!(lookup(claim(key)), KeyStatus::Appended(stamp(key)));
        // The last has the same bytes as the entry, with a shard's number moved into the data.
        for (shards, data) in
            [(&[19][..], &b"pay"[..]), (&[3, 19], b"pay"), (&[3], b"pay!"), (&[], b"\x03pay")]
        {
            assert_eq!(lookup(claim_for(ME, key, shards, data)), KeyStatus::Reused(stamp(key)));
        }
        assert_eq!(lookup(claim_for(Principal(2), key, &[3], b"pay")), KeyStatus::Unused);
    }
}

#[test]
fn a_key_that_may_have_expired_is_never_called_unused() {
    let mut table = table();
    table.age(Aging { clock_ms: 4000, freeze: false, expire_before_ms: 2000 });
    assert_eq!(table.len(), 2500);
    assert_eq!(table.lookup(&claim(1000), stamp(999)), KeyStatus::Expired);
    assert_eq!(table.lookup(&claim(1001), stamp(999)), KeyStatus::Appended(stamp(1001)));
    assert_eq!(table.lookup(&claim(9000), stamp(1000)), KeyStatus::Unused);
}

#[test]
fn a_decoded_table_calls_no_key_unused_until_it_has_every_run_intact() {
    let whole = table();
    assert!(whole.to_bytes().len() < 501 * 48 + 200, "only the recent keys are encoded");
    let mut table = KeyTable::from_bytes(whole.to_bytes()).unwrap();
    for (name, body) in whole.bodies() {
        assert_eq!(table.lookup(&claim(9000), Stamp::ZERO), KeyStatus::Unavailable);
        assert!(!table.supply(name, body.slice(1..)));
        assert!(table.supply(name, body.clone()));
    }
    assert_eq!(table.lookup(&claim(9000), Stamp::ZERO), KeyStatus::Unused);
    assert_eq!(table.lookup(&claim(1), Stamp::ZERO), KeyStatus::Appended(stamp(1)));
}

#[test]
fn each_principal_that_floods_leaves_room_for_the_next_and_expiry_gives_it_back() {
    let mut table = KeyTable::default();
    let flood = |table: &mut KeyTable, principal| {
        let claims = (0..).map(|key| claim_for(Principal(principal), key, &[3], b""));
        claims
            .take_while(|it| table.has_room_for(it, 1000).then(|| table.insert(it, stamp(1))).is_some())
            .count()
    };
    assert_eq!([1, 2, 3, 4].map(|principal| flood(&mut table, principal)), [800, 160, 32, 7]);
    table.age(Aging { clock_ms: 1, freeze: true, expire_before_ms: 2 });
    assert_eq!(flood(&mut table, 1), 800);
}
