//! K5: a region that is added to a cluster answers nothing about topics or writers' names until it has caught up on them.
//!
//! It reads the older regions' logs from the beginning, so meanwhile its catalogue is a picture of the past. That may have a
//! topic which was deleted long ago, or lack a name's owner. The region cannot tell this from a new cluster's first moments, so
//! its founding names its *elders*: the regions that were founded before it.
//!
//! ```text
//! south closes an epoch ──ships──▶ east logs its topics and names again, and then admits it ──ships──▶ south has joined
//! ```
//!
//! An elder's log, up to such an admission, has all that the elder knew when the region was founded, whatever was trimmed.
//! A retired elder may never have made one. Its log is then copied as far as any survivor has it.

use sennit_wire::{Epoch, EpochVector};

use super::cut::RemoteAdmissions;
use super::{catalogue, names};
use crate::context::{NodeContext, RemoteRegions};
use crate::lane::log::RecordBuilder;
use crate::state::{Catalogue, CatalogueChange, Change, ErasureChange, bit};

impl Catalogue {
    pub fn is_joining(&self, ctx: &NodeContext) -> bool {
        ctx.map.elders != 0 && !self.has_joined
    }

    /// Whether it must answer nothing, because it is joining or has yet to [regain what it lost](super::lost_topics).
    pub fn is_incomplete(&self, ctx: &NodeContext) -> bool {
        self.is_joining(ctx) || !self.unheard_lanes.is_empty()
    }
}

/// Ends the wait if it can. All that has been read from `remotes` must have been merged. Readers here have all of each
/// region's entries through its `readable` epoch. `admissible` is the most that could be admitted now, if that is known.
pub(super) fn try_join(
    ctx: &NodeContext,
    builder: &mut RecordBuilder,
    remotes: &[RemoteAdmissions],
    readable: &EpochVector,
    admissible: impl Fn() -> Option<EpochVector>,
) {
    if !builder.state.catalogue.is_joining(ctx) {
        return;
    }
    // An idle region admits only epochs with entries.
    if builder.newest_entry() == Epoch(0) {
        builder.prove_leadership();
        builder.count_as_entry();
    }
    let elders = || remotes.iter().filter(|it| ctx.map.elders & bit(it.origin()) != 0);
    let has_told_all = |elder: &RemoteAdmissions| elder.read_deps[ctx.setup.origin] > Epoch(0);
    // K7: a deletion waits to be admitted, which a retired region's last ones never may be.
    let has_deletion = |elder: &RemoteAdmissions| {
        elder.deletions.front().is_some_and(|(epoch, _)| {
            !ctx.map.retired.contains(&elder.origin())
                || *epoch <= RemoteRegions::admitted_by_any(ctx, elder.origin())
        })
    };
    // With no elder left, a region that was added along with this one may have the only copy (BUG-3851).
    let has_survivors_word =
        elders().any(|it| !ctx.map.retired.contains(&it.origin())) || RemoteRegions::hears_all_survivors(ctx);
    let is_spent = |elder: &RemoteAdmissions| {
        let (origin, end) = (elder.origin(), RemoteRegions::admitted_by_any(ctx, elder.origin()));
        ctx.map.retired.contains(&origin)
            && has_survivors_word
            && elder.has_read_all(ctx)
            && elder.known_through() >= end
            && admissible().is_some_and(|cut| readable[origin] >= end.max(cut[origin]))
    };
    // The epoch lane is read ahead of the others, and those have the groups (BUG-3701).
    let is_copied = |elder: &RemoteAdmissions| {
        elder.knew_us_in.is_some_and(|epoch| epoch.0 <= readable[elder.origin()].0 + 1)
    };
    if !elders().all(|it| has_told_all(it) && is_copied(it) || is_spent(it)) || elders().any(has_deletion) {
        return;
    }
    let has_missed_trim = builder.state.retention.trims.values().any(|it| it.regions <= ctx.setup.origin.0);
    if has_missed_trim && !elders().any(has_told_all) {
        tracing::warn!(
            "the older regions were retired too soon for this one to learn who owns writers' names"
        );
        names::doubt(ctx, builder);
    }
    tracing::info!("the region has caught up on the older regions' topics and writers' names");
    catalogue::change(ctx, builder, CatalogueChange::Joined);
    for topic in Vec::from_iter(builder.state.catalogue.topics.values().map(|it| it.definition.clone())) {
        catalogue::announce(ctx, builder, &topic);
    }
}

/// Takes back what was logged for a region that has left the cluster file without being founded. If it is listed again,
/// all is logged again.
pub(super) fn forget_unfounded_regions(ctx: &NodeContext, builder: &mut RecordBuilder) {
    let listed = ctx.setup.cluster.regions.len() as u8;
    if RemoteRegions::lacks_region(ctx) {
        return;
    }
    if builder.state.catalogue.logged_for > listed {
        builder.change(ctx, Change::Catalogue(Box::new(CatalogueChange::LoggedFor(listed))));
    }
    if builder.state.erasures.logged_for > listed {
        builder.change(ctx, Change::Erasure(Box::new(ErasureChange::LoggedFor(listed))));
    }
    if builder.state.name_owners.logged_for > listed {
        builder.change(ctx, Change::NamesLoggedFor(listed));
    }
}
