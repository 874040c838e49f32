//! Deciding who owns a named writer's name (D8).
//!
//! A lane knows only what one token appended under a name, in its own region, since the last restore. So "that number was
//! not committed" is true only if nobody else has used the name. The first to open a name therefore logs a *claim*, beside
//! the topics' definitions, and claims travel and are backed up as those are.
//!
//! ```text
//! open ──▶ east logs a claim ──ships──▶ far logs the best that competes, and then the claim ──ships──▶ east
//! ```
//!
//! Once every region has logged the claim, east has read of any earlier one, and no region will make another. Only a takeover
//! outranks it, by which a program says that it knows how far the others got. See journal/227.

use sennit_wire::{Origin, OtherOwner, Ownership, Principal, Refusal, Response, ShardRanges};

use crate::context::{NodeContext, RemoteRegions};
use crate::lane::log::RecordBuilder;
use crate::state::{Change, LoggedClaim, NameClaim, NameEntry, bit};

/// Claims a name if it is free or to be taken over, and says who owns it. The answer must wait for the draft's commit.
pub(crate) fn claim_name(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    id: u64,
    (principal, name): (Principal, u64),
    reach: ShardRanges,
    takeover: Option<u64>,
    overrules: u64,
) -> Result<Response, Refusal> {
    let mut claim = NameClaim {
        name,
        origin: ctx.setup.origin,
        principal,
        reach: reach.outline(),
        rank: 0,
        committed_through: takeover.unwrap_or(0),
        regions: ctx.setup.cluster.regions.len() as u8,
        overrules,
        is_restored: false,
    };
    let highest = builder.state.name_owners.competing_with(&claim).iter().map(|it| it.claim.rank).max();
    if takeover.is_some() {
        claim.rank = highest.unwrap_or(0) + 1;
    }
    if takeover.is_some() || highest.is_none() && !builder.state.name_owners.is_incomplete {
        // The epoch lane fences nobody. But its table of names bounds the region's claims, as the others bound its writers.
        if !builder.state.dedup.has_room_for((principal, name)) {
            return Err(Refusal::TooManyWriters);
        }
        builder.change(ctx, Change::Fence { name: (principal, name), incarnation: 0 });
        log(ctx, builder, &claim);
    }
    let ownership = ownership(ctx, &claim, builder.state.name_owners.competing_with(&claim));
    Ok(Response::NameClaimed { id, clock: builder.clock.newest(), ownership })
}

fn ownership(ctx: &NodeContext, asker: &NameClaim, competing: Vec<LoggedClaim>) -> Ownership {
    let (own, others): (Vec<_>, Vec<_>) =
        competing.into_iter().partition(|it| it.claim.has_claimant_of(asker) && !it.claim.is_restored);
    let rival = others.iter().map(|it| &it.claim).max_by_key(|it| it.rank);
    let Some(own) = own.first().filter(|own| rival.is_none_or(|rival| rival.rank < own.claim.rank)) else {
        let owner = match rival.filter(|it| !it.is_restored) {
            Some(rival) if rival.origin == ctx.setup.origin => OtherOwner::Token,
            Some(_) => OtherOwner::Region,
            None => OtherOwner::Restored,
        };
        return Ownership::Foreign { owner, has_taken_over: rival.is_some_and(|it| it.rank > 0) };
    };
    let has_answered =
        |origin| own.logged_by & bit(origin) != 0 || RemoteRegions::is_written_off(ctx, origin);
    if own.claim.rank > 0 || (0..own.claim.regions).map(Origin).all(has_answered) {
        Ownership::Own { committed_through: own.claim.committed_through, overrules: own.claim.overrules }
    } else {
        Ownership::Unconfirmed { is_split: RemoteRegions::is_split(ctx) }
    }
}

/// Folds in what another region has logged.
pub(super) fn merge(ctx: &NodeContext, builder: &mut RecordBuilder, origin: Origin, entry: NameEntry) {
    match entry {
        NameEntry::Claim(claim) => merge_claim(ctx, builder, origin, claim),
        NameEntry::Incomplete if ctx.map.elders & bit(origin) != 0 => doubt(ctx, builder),
        // This region logged every confirmed claim itself.
        NameEntry::Incomplete => {}
    }
}

/// If the claim is news, this region logs it too, after the best that competes with it. The claimant's region may have lost that.
fn merge_claim(ctx: &NodeContext, builder: &mut RecordBuilder, origin: Origin, claim: NameClaim) {
    let known = builder.state.name_owners.competing_with(&claim);
    if !known.iter().any(|it| it.claim.has_claimant_of(&claim) && it.claim.rank >= claim.rank) {
        if let Some(rival) = known.iter().map(|it| &it.claim).max_by_key(|it| it.rank) {
            log(ctx, builder, rival);
        } else if builder.state.name_owners.is_incomplete
            && claim.rank == 0
            && ctx.setup.origin.0 < claim.regions
        {
            // This region may have lost an earlier claim, and so cannot confirm a first use.
            log(ctx, builder, &NameClaim { origin: ctx.setup.origin, is_restored: true, ..claim.clone() });
        }
        log(ctx, builder, &claim);
    }
    builder.change(ctx, Change::NameClaim(origin, Box::new(claim)));
}

/// Has this region, and those that join later, allow that any name may have an owner which they have not heard of.
pub(super) fn doubt(ctx: &NodeContext, builder: &mut RecordBuilder) {
    if !builder.state.name_owners.is_incomplete {
        builder.write_to_catalogue(ctx.now, NameEntry::Incomplete.to_entry());
        builder.change(ctx, Change::DoubtNames);
    }
}

/// A new region never gets what was trimmed before it joined, so every claim is logged again for it.
pub(super) fn log_for_new_regions(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let (owners, regions) = (&builder.state.name_owners, ctx.setup.cluster.regions.len() as u8);
    if !owners.is_blank() && owners.logged_for < regions {
        for entry in owners.entries() {
            builder.write_to_catalogue(ctx.now, entry);
            builder.finish_if_full(ctx);
        }
        builder.change(ctx, Change::NamesLoggedFor(regions));
    }
}

fn log(ctx: &NodeContext, builder: &mut RecordBuilder, claim: &NameClaim) {
    if builder.state.name_owners.is_blank() {
        builder.change(ctx, Change::NamesLoggedFor(ctx.setup.cluster.regions.len() as u8));
    }
    builder.write_to_catalogue(ctx.now, NameEntry::Claim(claim.clone()).to_entry());
    builder.change(ctx, Change::NameClaim(ctx.setup.origin, Box::new(claim.clone())));
}
