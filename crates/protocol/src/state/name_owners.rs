//! Who has claimed each named writer's name, in any region and through restores (D8). [`crate::region::epoch`] logs the claims.

use sennit_wire::{Origin, Principal, ShardRanges, Wire};

use super::catalogue::bit;
use super::paged_map::{MAX_OPEN_WEIGHT, PagedMap, Row};

#[derive(Clone, Debug, Default, Wire)]
pub(crate) struct NameOwners {
    /// By the name's hash.
    names: PagedMap<u64, Vec<LoggedClaim>>,
    /// The cluster was restored from a backup that lists no owners, or the lane was overruled. So any name may have been used.
    pub is_incomplete: bool,
}

/// One token's claim to a name, in one region.
#[derive(Clone, Debug, Wire)]
pub(crate) struct NameClaim {
    pub name: u64,
    pub origin: Origin,
    pub principal: Principal,
    /// Has every shard that the token may append to. Tokens that share no shard have names of their own.
    pub reach: ShardRanges,
    /// Zero for a first use. A takeover's is above all that its region knew of.
    pub rank: u64,
    /// How far a takeover said that earlier owners had got.
    pub committed_through: u64,
    /// How many regions there were. A later one cannot have used the name first.
    pub regions: u8,
    /// As in [`Ownership::Own`](sennit_wire::Ownership::Own).
    pub overrules: u64,
    /// It is from before a restore, which forgot its numbers, or an overrule, which may have lost a later claim.
    pub is_restored: bool,
}

#[derive(Clone, Debug, Wire)]
pub(crate) struct LoggedClaim {
    pub claim: NameClaim,
    /// One bit for each origin that has logged it.
    pub logged_by: u16,
}

impl Row for Vec<LoggedClaim> {
    fn weight(&self) -> usize {
        self.len()
    }
}

impl NameClaim {
    pub fn has_claimant_of(&self, other: &Self) -> bool {
        (self.origin, self.principal) == (other.origin, other.principal)
    }
}

impl NameOwners {
    /// The claims that compete with this one, its claimant's own among them.
    pub fn competing_with(&self, claim: &NameClaim) -> Vec<LoggedClaim> {
        let competes =
            |it: &&LoggedClaim| it.claim.has_claimant_of(claim) || it.claim.reach.overlaps(&claim.reach);
        self.names
            .get(&claim.name)
            .map_or_else(Vec::new, |all| all.iter().filter(competes).cloned().collect())
    }

    /// `origin` has logged the claim. Only a claimant's highest is kept, so the order does not matter.
    pub fn record(&mut self, origin: Origin, claim: NameClaim) {
        self.names.update(claim.name, Some(Vec::new()), |all| {
            all.retain(|it| !it.claim.has_claimant_of(&claim) || it.claim.rank >= claim.rank);
            match all.iter_mut().find(|it| it.claim.has_claimant_of(&claim)) {
                Some(known) if known.claim.rank == claim.rank => known.logged_by |= bit(origin),
                Some(_) => {}
                None => all.push(LoggedClaim { claim, logged_by: bit(origin) }),
            }
        });
        self.names.close_beyond(MAX_OPEN_WEIGHT);
    }

    /// What a restored cluster begins with, given what its backup has.
    pub fn restored(backup: Option<&Self>) -> Self {
        let mut owners = backup.cloned().unwrap_or(Self { is_incomplete: true, ..Self::default() });
        let names = owners.names.survey(|_| (), |_| ()).into_iter().map(|(name, ..)| (name, ())).collect();
        owners.names.edit_many(names, |all, ()| {
            all.iter_mut().for_each(|it| it.claim.is_restored = true);
            true
        });
        owners
    }
}
