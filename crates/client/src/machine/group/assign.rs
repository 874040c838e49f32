//! Sharing shards among members: evenly, and moving as few as possible.

use sennit_wire::Shard;

use super::log::{MemberId, Owners};

/// Like [`assign`], but shards whose numbers are a multiple of `stride` apart go with the lowest of them, since they can
/// share a key (G6). `shards` are all of the group's, ascending.
pub fn assign_classes(
    owners: &Owners,
    live: &[MemberId],
    late: &[MemberId],
    shards: &[Shard],
    stride: u32,
    givers: &[MemberId],
) -> Owners {
    let mut classes = vec![Vec::new(); stride as usize];
    shards.iter().for_each(|shard| classes[(shard.number() % stride) as usize].push(*shard));
    let lowest =
        |own: &[Shard]| Vec::from_iter(own.iter().copied().filter(|it| *it <= shards[stride as usize - 1]));
    let owners = owners.iter().map(|(id, own)| (*id, lowest(own))).collect();
    let mut next = assign(&owners, live.iter().copied(), late, lowest(shards).into_iter(), givers);
    for own in next.values_mut() {
        *own = own.iter().flat_map(|first| &classes[first.number() as usize]).copied().collect();
        own.sort_unstable();
    }
    next
}

/// Gives every shard that no live member owns to the live members with the fewest. Of the other shards, only those of
/// `givers` move, since only their owner knows when it has no uncommitted work on them.
///
/// Those that are `late` with a heartbeat, ascending, may be dead too. They gain no shard if another member can.
fn assign(
    owners: &Owners,
    live: impl Iterator<Item = MemberId>,
    late: &[MemberId],
    shards: impl Iterator<Item = Shard>,
    givers: &[MemberId],
) -> Owners {
    let mut next: Owners = live.map(|id| (id, owners.get(&id).cloned().unwrap_or_default())).collect();
    let mut owned: Vec<_> = next.values().flatten().copied().collect();
    owned.sort_unstable();
    let mut free: Vec<_> = shards.filter(|shard| owned.binary_search(shard).is_err()).collect();
    let mut counts: Vec<_> = next.values().map(Vec::len).collect();
    let is_late = Vec::from_iter(next.keys().map(|id| late.binary_search(id).is_ok()));
    let fewest =
        |counts: &[usize]| (0..counts.len()).min_by_key(|member| (is_late[*member], counts[*member]));
    for _ in &free {
        fewest(&counts).into_iter().for_each(|member| counts[member] += 1);
    }
    for giver in givers.iter().filter_map(|giver| next.keys().position(|id| id == giver)) {
        while let Some(taker) = fewest(&counts).filter(|taker| counts[*taker] + 1 < counts[giver]) {
            (counts[giver], counts[taker]) = (counts[giver] - 1, counts[taker] + 1);
        }
    }
    // Shards are handed out in runs, which keeps plans and bookmarks short.
    for (own, count) in next.values_mut().zip(&counts) {
        free.extend(own.drain(own.len().min(*count)..));
    }
    for (own, count) in next.values_mut().zip(&counts) {
        own.extend(free.drain(..count - own.len()));
        own.sort_unstable();
    }
    next
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_that_come_and_go_settle_evenly_and_lose_only_what_they_give() {
        let (mut random, mut owners) = (fastrand::Rng::with_seed(1), Owners::new());
        let shards = || (0..13).map(Shard);
        for _ in 0..500 {
            let live: Vec<_> = (0..16).filter(|id| *id == 0 || random.bool()).map(MemberId).collect();
            for giver in live.iter().cycle().take(3 * live.len()) {
                let next = assign(&owners, live.iter().copied(), &[], shards(), &[*giver]);
                for id in live.iter().filter(|id| *id != giver) {
                    assert!(owners.get(id).into_iter().flatten().all(|shard| next[id].contains(shard)));
                }
                let mut all: Vec<_> = next.values().flatten().copied().collect();
                all.sort_unstable();
                assert!(all.into_iter().eq(shards()));
                owners = next;
            }
            let counts = || owners.values().map(Vec::len);
            assert!(counts().max().unwrap() <= counts().min().unwrap() + 1, "{owners:?}");
        }
    }
}
