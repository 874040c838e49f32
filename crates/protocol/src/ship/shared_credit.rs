//! Dividing a node's memory for backlogs among its sessions. Credit cannot be recalled, so only what nobody has is handed out.

/// Any session may have this much, which is 400 MB a second over a round trip of 150 ms.
pub(super) const OWN_BYTES: u64 = 64 << 20;

/// Those that need more share this. One alone can then take 2 GB a second over a round trip of 150 ms.
pub const NODE_CREDIT_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Default)]
pub(super) struct Claim {
    /// Its unused credit, and the records that are on their way or in memory.
    pub granted_bytes: u64,
    /// The window that its link would fill.
    pub wanted_bytes: u64,
}

/// The largest window that each session may have.
pub(super) fn max_windows(claims: &[Claim]) -> impl Iterator<Item = u64> {
    let borrowed = |claim: &Claim| claim.granted_bytes.saturating_sub(OWN_BYTES);
    let wanted = |claim: &Claim| claim.wanted_bytes.saturating_sub(OWN_BYTES).min(NODE_CREDIT_BYTES);
    let free_bytes = NODE_CREDIT_BYTES.saturating_sub(claims.iter().map(borrowed).sum());
    let all_wanted = claims.iter().map(wanted).sum::<u64>().max(1);
    claims.iter().map(move |claim| {
        let share_of = |bytes| bytes * wanted(claim) / all_wanted;
        OWN_BYTES + share_of(NODE_CREDIT_BYTES).min(borrowed(claim) + share_of(free_bytes))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// BUG-2181.
    #[test]
    fn sessions_whose_needs_change_never_borrow_more_than_the_node_has() {
        let (mut claims, mut random) = ([Claim::default(); 8], fastrand::Rng::with_seed(1));
        let mut most_bytes = 0;
        for _ in 0..10_000 {
            claims[random.usize(..8)].wanted_bytes = random.u64(..2) * random.u64(..1 << 30);
            let limits = Vec::from_iter(max_windows(&claims));
            for (claim, max_bytes) in claims.iter_mut().zip(limits) {
                let unstored_bytes = claim.granted_bytes.saturating_sub(random.u64(..8 << 20));
                claim.granted_bytes = unstored_bytes.max(claim.wanted_bytes.min(max_bytes));
            }
            most_bytes =
                most_bytes.max(claims.iter().map(|it| it.granted_bytes.saturating_sub(OWN_BYTES)).sum());
        }
        assert!((NODE_CREDIT_BYTES * 9 / 10..=NODE_CREDIT_BYTES).contains(&most_bytes), "{most_bytes}");
    }

    #[test]
    fn a_source_on_a_thin_link_leaves_the_shared_credit_to_a_fast_one() {
        let claims = [1 << 20, 100 << 20].map(|wanted_bytes| Claim { granted_bytes: 1 << 20, wanted_bytes });
        assert_eq!(Vec::from_iter(max_windows(&claims)), [OWN_BYTES, OWN_BYTES + NODE_CREDIT_BYTES]);
    }
}
