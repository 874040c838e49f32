//! Retiring a region without losing what it has acknowledged.
//!
//! A region that is cut off goes on acknowledging appends (promise 8), so only the region itself can say that it has no
//! more. It is therefore drained before the others are told:
//!
//! 1. Its controller commits the order to take no more appends.
//! 2. Each of its heads finishes what it had begun, and then reports its lane's [final epoch](ReplicaReport::final_epoch).
//! 3. Every survivor admits those epochs.
//! 4. Every survivor retires it.
//!
//! Before the first step and the last, every survivor must show that it [lacks nothing](crate::Doubt), and one survivor
//! must still keep all that the region does.
//!
//! The reports show how far this has got, so a second run takes up where the first was cut short. See journal/220.

mod kept;
mod topics;
mod trims;

use std::time::{Duration, SystemTime};

use futures::future::join_all;
use sennit_wire::{
    AdminCommand, Cluster, Epoch, EpochVector, Lane, NodeInfo, Origin, RegionReport, ReplicaReport, Report,
};
use tokio::time::{Instant, sleep};

use self::kept::kept_only_by;
pub use self::topics::DoubtedTopics;
pub use self::trims::doubt_of_trims;
use crate::machine::{GatherReports, RunAdminCommand, region_name};
use crate::status::RegionReports;
use crate::{Client, OrderError, RetireError};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Whether a region may be retired though it cannot be drained.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    Refuse,
    /// What only that region has is then lost. So is what it acknowledges until it hears from a survivor.
    Accept,
}

/// What the survivors have of a region that was retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retired {
    /// Every survivor has all of its entries.
    Drained,
    /// It was not drained. Its entries from about this time on may be lost, or all of them if there is no time.
    WithLoss { since: Option<SystemTime> },
    /// It was drained, but may have had the only copy of some older entries.
    WithOnlyCopies,
    /// Some survivor had retired it before.
    Earlier,
}

/// Stops a region's appends, waits until every other region has all of its entries, and then retires it for good.
///
/// `clients` has one client for each region of the cluster, with the admin grant. It fails once nothing has moved for
/// their timeout, and can then be run again.
pub async fn retire(clients: &[Client], region: Origin, loss: Loss) -> Result<Retired, RetireError> {
    let client_of =
        |origin| clients.iter().find(|it| it.origin() == origin).ok_or(RetireError::RegionMissing);
    let leaving = client_of(region)?;
    let order = async |origin, command| {
        let outcome = client_of(origin)?.shared().run(RunAdminCommand::new(command)).await;
        outcome.map_err(|cause| RetireError::Order { region: leaving.region_name(origin), cause })
    };
    let timeout = leaving.shared().with(|state, _| state.machine.timeout());
    let (mut retirement, began) = (Retirement::new(leaving.cluster(), region, loss, timeout), Instant::now());
    let ask = async |origin| {
        let reports = client_of(origin)?.shared().run(GatherReports::checked_within(began.elapsed())).await;
        Ok(reports.into_iter().filter_map(|(_, report)| report).collect())
    };
    loop {
        let reports = join_all(leaving.cluster().origins().map(&ask)).await;
        let reports = reports.into_iter().collect::<Result<Vec<_>, RetireError>>()?;
        let mut step = retirement.decide(began.elapsed(), &reports)?;
        let survey = Survey::new(leaving.cluster(), region, &reports);
        let compares = match step {
            Step::StopAppends => loss == Loss::Refuse,
            // A stopped region takes no trims, so the survivors' later ones must not strand it. But its heir may be leaving too.
            Step::Retire { outcome: Retired::Drained, .. } => {
                loss == Loss::Accept || survey.staying().count() + 1 < reports.len()
            }
            _ => false,
        };
        if compares {
            let mut doubt = None;
            for heir in survey.heirs() {
                doubt = compare(leaving, heir, timeout).await.err();
                if doubt.is_none() {
                    break;
                }
            }
            match (doubt, &mut step) {
                (None, _) => {}
                (Some(_), Step::Retire { outcome, .. }) if loss == Loss::Accept => {
                    *outcome = Retired::WithOnlyCopies
                }
                (Some(reason), _) => {
                    return Err(RetireError::OnlyCopy { region: leaving.region_name(region), reason });
                }
            }
        }
        match step {
            Step::Wait => sleep(POLL_INTERVAL).await,
            Step::StopAppends => match order(region, AdminCommand::StopAppends).await {
                // What is left of a destroyed region may be too few nodes to commit any order.
                Err(_) if loss == Loss::Accept => {
                    return Err(RetireError::Running { region: leaving.region_name(region) });
                }
                outcome => outcome?,
            },
            Step::Retire { survivors, outcome } => {
                // Each is told, even if another cannot be.
                let orders = survivors
                    .into_iter()
                    .map(async |it| tell_survivor(client_of(it)?, region, timeout).await);
                join_all(orders).await.into_iter().collect::<Result<(), _>>()?;
                return Ok(outcome);
            }
        }
    }
}

/// Fails, with the reason, if the survivor lacks some entry. The leaving region's retention has until the timeout to drop that too.
async fn compare(leaving: &Client, survivor: Origin, timeout: Duration) -> Result<(), String> {
    if let Some(doubt) = doubt_of_trims(leaving, survivor).await {
        return Err(doubt);
    }
    let (mut topics, began) = (DoubtedTopics::survey(leaving, survivor).await?, Instant::now());
    loop {
        match topics.clear(leaving).await {
            Err(_) if began.elapsed() < timeout => sleep(POLL_INTERVAL).await,
            outcome => return outcome,
        }
    }
}

/// An order names a region by its place, and a stale cluster file can have another region there.
fn check_name<'a>(
    cluster: &Cluster,
    region: Origin,
    reports: impl Iterator<Item = &'a Report>,
) -> Result<(), RetireError> {
    let views = reports.flat_map(|it| &it.regions).filter(|it| it.origin == region);
    match views.filter_map(|it| it.other_name(cluster)).min() {
        Some(name) => Err(RetireError::OtherName { region: region_name(cluster, region), name: name.into() }),
        None => Ok(()),
    }
}

/// Gives the order only once the survivor has shown that it has the same name for the region.
async fn tell_survivor(survivor: &Client, region: Origin, timeout: Duration) -> Result<(), RetireError> {
    let failed = |cause| RetireError::Order { region: survivor.region_name(survivor.origin()), cause };
    let began = Instant::now();
    loop {
        let reports = Vec::from_iter(survivor.reports().await.into_iter().filter_map(|(_, report)| report));
        if !reports.is_empty() {
            check_name(survivor.cluster(), region, reports.iter())?;
            return survivor
                .shared()
                .run(RunAdminCommand::new(AdminCommand::Retire(region)))
                .await
                .map_err(failed);
        } else if began.elapsed() >= timeout {
            return Err(failed(OrderError::Unconfirmed));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// The decisions of [`retire`], apart from its I/O so that the simulator can make them too.
pub struct Retirement {
    cluster: Cluster,
    region: Origin,
    loss: Loss,
    timeout: Duration,
    /// The least that a survivor has admitted of each origin, and since when.
    progress: (EpochVector, Duration),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    StopAppends,
    Retire { survivors: Vec<Origin>, outcome: Retired },
}

impl Retirement {
    pub fn new(cluster: &Cluster, region: Origin, loss: Loss, timeout: Duration) -> Self {
        Self { cluster: cluster.clone(), region, loss, timeout, progress: Default::default() }
    }

    /// `reports` has, for each origin, those of its nodes that answered.
    pub fn decide(&mut self, elapsed: Duration, reports: &[Vec<Report>]) -> Result<Step, RetireError> {
        if reports.iter().flatten().any(|it| it.routes.regions.len() > reports.len()) {
            return Err(RetireError::RegionMissing);
        }
        let survey = Survey::new(&self.cluster, self.region, reports);
        let region = region_name(&self.cluster, self.region);
        check_name(&self.cluster, self.region, reports.iter().flatten())?;
        let finish = |outcome| Ok(Step::Retire { survivors: survey.survivors.clone(), outcome });
        if survey.staying().next().is_none() && (self.loss == Loss::Refuse || survey.survivors.is_empty()) {
            return Err(RetireError::LastRegion { region });
        } else if survey.survivors_views().any(|it| it.retired) {
            return finish(Retired::Earlier);
        }
        let drainable = survey.without_obstacles();
        let admitted = drainable.as_ref().unwrap_or(&survey).admitted_by_all();
        if admitted != self.progress.0 && survey.is_retiring(self.region) {
            self.progress = (admitted, elapsed);
        }
        let is_overdue = elapsed - self.progress.1 >= self.timeout;
        let is_stopped = survey.is_retiring(self.region);
        match (survey.obstacle(), self.loss) {
            (None, Loss::Accept) if !is_stopped => Ok(Step::StopAppends),
            (None, _) if !is_stopped || survey.is_drained() => match (survey.doubt(), self.loss) {
                (None, _) if is_stopped => finish(Retired::Drained),
                (None, _) => Ok(Step::StopAppends),
                (Some(_), _) if !is_overdue => Ok(Step::Wait),
                (Some(reason), Loss::Refuse) => Err(RetireError::OnlyCopy { region, reason }),
                (Some(_), Loss::Accept) => finish(Retired::WithOnlyCopies),
            },
            (None, _) if !is_overdue => Ok(Step::Wait),
            (None, Loss::Refuse) => Err(RetireError::Undrained { region }),
            (Some(obstacle), Loss::Refuse) => Err(obstacle),
            // Nobody can say whether it runs. It may be this machine that is cut off.
            (Some(silence), Loss::Accept)
                if survey.of(self.region).is_empty() && survey.survivors_views().next().is_none() =>
            {
                if is_overdue {
                    Err(silence)
                } else {
                    Ok(Step::Wait)
                }
            }
            // Those that it can reach will pass its entries on to the rest.
            (_, Loss::Accept)
                if !is_overdue
                    && survey.is_retiring(self.region)
                    && drainable.is_some_and(|it| !it.is_drained()) =>
            {
                Ok(Step::Wait)
            }
            (_, Loss::Accept) if !survey.may_take_appends() => {
                finish(Retired::WithLoss { since: survey.copied_until() })
            }
            (_, Loss::Accept) if survey.can_be_stopped() => Ok(Step::StopAppends),
            // The others take a moment to miss a region that has just been shut down.
            (_, Loss::Accept) if !is_overdue => Ok(Step::Wait),
            (_, Loss::Accept) => Err(RetireError::Running { region }),
        }
    }
}

/// What one round of reports says of the region that is to be retired.
struct Survey<'a> {
    cluster: &'a Cluster,
    region: Origin,
    reports: &'a [Vec<Report>],
    survivors: Vec<Origin>,
}

impl<'a> Survey<'a> {
    fn new(cluster: &'a Cluster, region: Origin, reports: &'a [Vec<Report>]) -> Self {
        let survey = Self { cluster, region, reports, survivors: Vec::new() };
        // What the region itself says of the others does not count.
        let others = || cluster.origins().filter(|it| *it != region);
        let is_retired = |origin| others().flat_map(|it| survey.views(it, origin)).any(|it| it.retired);
        Self { survivors: others().filter(|it| !is_retired(*it)).collect(), ..survey }
    }

    fn of(&self, region: Origin) -> &'a [Report] {
        &self.reports[usize::from(region.0)]
    }

    fn replicas(&self, region: Origin) -> impl Iterator<Item = &'a ReplicaReport> {
        self.of(region).iter().flat_map(|it| &it.replicas)
    }

    /// What the nodes of `region` say of `other`.
    fn views(&self, region: Origin, other: Origin) -> impl Iterator<Item = &'a RegionReport> {
        self.of(region).iter().flat_map(|it| &it.regions).filter(move |it| it.origin == other)
    }

    fn survivors_views(&self) -> impl Iterator<Item = &'a RegionReport> {
        self.survivors.iter().flat_map(|it| self.views(*it, self.region))
    }

    fn is_retiring(&self, region: Origin) -> bool {
        self.of(region).iter().any(|it| it.controller.is_retiring)
    }

    /// The survivors that are not being retired too.
    fn staying(&self) -> impl Iterator<Item = Origin> {
        self.survivors.iter().copied().filter(|it| !self.is_retiring(*it))
    }

    /// Why the region cannot be drained, if it cannot.
    fn obstacle(&self) -> Option<RetireError> {
        let name = |origin| region_name(self.cluster, origin);
        let is_silent = |origin: Origin| !self.of(origin).iter().any(|it| it.controller.founded);
        let has_two_histories = |origin: Origin| {
            let mut controllers = self.of(origin).iter().map(|it| &it.controller);
            let mut views = self.survivors.iter().flat_map(|it| self.of(*it)).flat_map(|it| &it.regions);
            controllers.any(|it| it.is_stopped || !it.regions_ahead.is_empty())
                || views.any(|it| it.origin == origin && it.is_recreated)
        };
        let is_cut_off = |survivor: &Origin| !self.views(*survivor, self.region).any(|it| it.reachable);
        let everyone = || [self.region].into_iter().chain(self.survivors.iter().copied());
        if let Some(silent) = everyone().find(|it| is_silent(*it)) {
            Some(RetireError::Silent { region: name(silent) })
        } else if let Some(forked) = everyone().find(|it| has_two_histories(*it)) {
            Some(RetireError::TwoHistories { region: name(forked) })
        } else {
            self.survivors
                .iter()
                .copied()
                .find(is_cut_off)
                .map(|survivor| RetireError::CutOff { region: name(self.region), survivor: name(survivor) })
        }
    }

    /// Why the region may have the only copy of entries that the survivors had once admitted.
    fn doubt(&self) -> Option<String> {
        let doubt_of = |survivor: &Origin| {
            let node = |it: &Report| (NodeInfo { id: it.node, ..NodeInfo::default() }, Some(it.clone()));
            RegionReports::new(self.cluster, *survivor, &self.of(*survivor).iter().map(node).collect())
                .doubt()
        };
        if let Some(doubt) = self.survivors.iter().find_map(doubt_of) {
            return Some(doubt.to_string());
        }
        let first = self.staying().next().map_or(&[][..], |it| self.of(it));
        let origin = kept_only_by(self.region, self.of(self.region), first);
        let origin = origin.filter(|_| self.heirs().next().is_none())?;
        Some(format!(
            "it keeps older entries from {} than any other region does. A region that is added with as long a retention \
             copies them",
            region_name(self.cluster, origin)
        ))
    }

    /// The survivors that are staying, and whose own retention has taken nothing that the region keeps.
    fn heirs(&self) -> impl Iterator<Item = Origin> {
        self.staying().filter(|it| kept_only_by(self.region, self.of(self.region), self.of(*it)).is_none())
    }

    /// This survey, with only the survivors to which the region can be drained, if there are any.
    fn without_obstacles(&self) -> Option<Self> {
        let with = |survivors| Self { survivors, ..*self };
        let survivors =
            Vec::from_iter(self.survivors.iter().copied().filter(|it| with(vec![*it]).obstacle().is_none()));
        (!survivors.is_empty()).then(|| with(survivors))
    }

    fn can_be_stopped(&self) -> bool {
        self.of(self.region).iter().any(|it| it.controller.founded)
    }

    fn may_take_appends(&self) -> bool {
        match self.of(self.region) {
            // It may be out of this machine's reach, and not out of theirs.
            [] => self.survivors_views().any(|it| !it.has_no_path && !it.is_recreated),
            reports => {
                !self.is_retiring(self.region)
                    && reports.iter().any(|it| it.controller.founded && it.routes.outage.is_none())
            }
        }
    }

    /// For each origin that will not survive, the newest epoch that every survivor has admitted.
    fn admitted_by_all(&self) -> EpochVector {
        let mut admitted = EpochVector::default();
        for origin in self.cluster.origins().filter(|it| !self.survivors.contains(it)) {
            let admitted_by = |region: &Origin| self.replicas(*region).map(|it| it.tip.deps[origin]).max();
            admitted[origin] = self.survivors.iter().map(admitted_by).min().flatten().unwrap_or_default();
        }
        admitted
    }

    /// X2: the lanes in which the region is known to have written.
    fn lanes(&self) -> impl Iterator<Item = Lane> {
        let reports = self.survivors.iter().chain([&self.region]).flat_map(|it| self.of(*it));
        let splits = reports.flat_map(|it| it.routes.splits.iter()).collect();
        let layout = self.cluster.layout().with_splits(&splits).of(self.region);
        layout.lanes_in_use().chain([layout.epoch_lane()])
    }

    fn is_drained(&self) -> bool {
        let admitted = self.admitted_by_all();
        let is_shipped = |it: &ReplicaReport| it.final_epoch.is_some_and(|it| it <= admitted[self.region]);
        let is_lane_drained = |lane| self.replicas(self.region).any(|it| it.lane == lane && is_shipped(it));
        // It may be the only one to have the last entries of a region that was lost before.
        let has_passed_on = |replica: &ReplicaReport| {
            let mut copies = replica.copies.iter().filter(|it| !self.survivors.contains(&it.origin));
            copies
                .all(|it| Epoch::min(it.tip.newest_entry, replica.tip.deps[it.origin]) <= admitted[it.origin])
        };
        self.lanes().all(is_lane_drained) && self.replicas(self.region).all(has_passed_on)
    }

    /// The time up to which some survivor has every lane of the region. Each lane writes a record in each epoch.
    fn copied_until(&self) -> Option<SystemTime> {
        let newest_ms = |lane| {
            let replicas =
                self.survivors.iter().flat_map(|it| self.replicas(*it)).filter(|it| it.lane == lane);
            let copies = replicas.flat_map(|it| &it.copies).filter(|it| it.origin == self.region);
            copies.map(|it| it.tip.wall_ms).max().filter(|it| *it > 0)
        };
        let wall_ms = self.lanes().map(newest_ms).min()??;
        Some(SystemTime::UNIX_EPOCH + Duration::from_millis(wall_ms))
    }
}
